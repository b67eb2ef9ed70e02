# `broadcast` left a record of an array unchanged, and refused strided arrays

Found by an independent test of c69290e7, made by a model. 

**Cause.** A record counted as a scalar, and the library writes only contiguous memory.

**Fix.** A record is a view. A strided output of any collective is copied, and written back as the call is seen to end.

**Test.** The scenario of this name.
