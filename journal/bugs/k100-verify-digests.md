# K100: `verify` skipped a committed digest, and printed a file's control characters

- **Found by** a model tester of 0.4.0. Reordered confirmations verified, and a receipt's field name rewrote the error line.
- **Cause.** The verifier rederived the subtotal, but never compared `completion_digest`. Errors quoted the JSON decoder verbatim.
- **Fix.** The digests are compared after the proofs, so that a forged proof is still named. Every command's error passes `remove_control_characters`.
- **Tests.** The last two of `tests/audit/test_tampering.py`. Both reproductions pass.
- **Cost.** `verify` decodes and hashes each subtotal's evidence once more. We did not measure that time.
