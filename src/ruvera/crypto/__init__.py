"""Cryptographic primitives and proofs. No I/O."""
