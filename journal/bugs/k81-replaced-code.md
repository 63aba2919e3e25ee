# K81: a replaced code worked again

- **Found by** two model testers of 0.4.0. A second computer restored its reissue over a later one, and a repeated reissue derived the same code.
- **Cause.** Restoration ignored later amendments. Codes derived from the sequence number, which a recovery reuses.
- **Fix.** A voter index's chain of changes is only continued, and only while a recovery awaits the officer or the ledger is a prefix of the history. The rest is listed, and kept in the history. A reissued code is random. An added member's first code stays derived, so that another computer recognizes the addition, but it includes the latest recovery's ID, which `/v1/recovery` now lists.
- **Failed attempt.** Chains by voter index alone. The stateful test's seeds 411 and 465, of 700, showed that a member who was removed and added again has two chains: the addition was restored although the removal was lost, or over a later removal. An addition now needs all earlier removals, and the history links it to the former index.
- **Rejected.** A random first code with a short nonce that other computers search for: it repeats a code with the probability that makes the search affordable.
- **Test.** `tests/admin/test_restoration.py` and `test_one_code_per_member.py`.
- **Cost.** The ledger cannot tell a restored revocation or removal from a new one. If one computer restores it, another's later reissue or addition of that member is therefore listed, and must be repeated. Resuming first on the computer with the latest amendment avoids that. The history has version 2.
- **No fix for the remainder.** Signatures are deterministic, so the first computer's restored revocation equals, byte for byte, one that an officer without a history makes
  after the recovery. The second computer then has the same files and the same ledger in both cases, and in the second its reissue must not be restored. It lists the reissue in both.
  For the same reason, a history of 0.4.0, which names no recoveries, treats each withdrawal after the first recovery as possibly later.
