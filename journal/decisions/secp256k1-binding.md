# The binding of libsecp256k1

## Problem

coincurve 21.0.0, of March 2025, has no wheel for Python 3.14, and its source distribution fails to build there. A pull request for 3.14
was open in July 2026, and no release has followed.

## Options

| Option | For | Against |
| --- | --- | --- |
| Keep coincurve | Widely used | No Python 3.14; no release for 22 months; we import its private cffi module |
| btclib-secp256k1 | Wheels for 3.14; `ffi` and `lib` are public; 14 releases of 0.8.0, the last in October 2026; libsecp256k1 is pinned in a bill of materials | It calls itself beta, and got this name only with 0.8.0 |
| Another group | | None with a maintained wheel is faster at these sizes |

## Decision

Keep coincurve, and so Python 3.11 to 3.13, until the provenance of btclib-secp256k1 has been checked: it would handle every key share and ballot.
A port was built and not kept. It changes about ten lines of `crypto/group.py` and `crypto/dleq.py`, and the independent checker. Verifying a reference ballot takes 3.8 ms with it on Python 3.14, and 3.9 to 4.1 ms with coincurve on 3.11.
Every other compiled dependency has a wheel for 3.14.

A new name could be an impostor's, and the old package, btclib-libsecp256k1, does not forward to it. The link is that btclib, which has used
these bindings since 2021, requires this name through its `ecc` package. The project says that it publishes from public CI with PEP 740 attestations.
We could not check those, and have not compared the binary with its source.
