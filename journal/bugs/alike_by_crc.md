# Buffers with the same CRC were taken for alike

With `skip_alike`, a rank could restore another rank's bytes, with no error. No release had this.

The digest of a buffer was its CRC-64, in the belief that two differ but for a chance of 2^-64. A CRC is linear, so all buffers of one size that end in their own CRC-64/XZ have the same.
The copy's checksum is that CRC too, and so was blind to the same substitutions.

The digest is now a GMAC, which is independent of the checksum. `Copy.BuffersThatEndInTheirOwnChecksumsHaveDifferentDigests` holds it.
