# K189: a coordinator that skipped its proof marked nobody

- **Found by** a model tester, in the simulator, ten minutes after the change.
- **Shown as** two sums that differed by one ballot. A malicious coordinator obtained the sum of 12 voters and stalled. Eleven cast again on new devices, and an honest coordinator summed them.
- **Cause.** Our [fix for K22](k22-attacked-voters.md) made an abort mark only the voters of a proved roster. We had assumed that such a coordinator gains nothing, since it need not reserve its voters.
- **First repair.** A gateway that relays a certificate submits the roster itself (1175b2c). The coordinator evades that with an invalid roster, or by evicting the gateway's copy.
- **Fix.** We undid the rule (a9d690d). The holders' permits of [K19](k19-uncounted-exposures.md) have since replaced the gateways' proof.
- **Cost.** Without the rule, invented clusters marked voters again: 52 of 20,054 were lost that way in 215 seeds, against none with it. The rule is back, since no holder now permits a release without the proof.
- **Test.** `tests/simulation/test_skipped_proofs.py`.
