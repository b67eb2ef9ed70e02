# The promises, checked from outside

[`tests/promises`](../../tests/promises/README.md) was run by someone who wrote none of the library.
