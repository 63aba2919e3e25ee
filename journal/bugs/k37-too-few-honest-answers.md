# K37: a look-up with fewer than `f + 1` honest servers

- **Found by** a model review of the tests that 0.4.0 changed. With `f = 1`, one server denies a receipt, one has it, and no other answers. The look-up ends with "2 servers must agree"; it does not hang.
  An election of three servers has `f = 0`, so this takes five servers of which three are unavailable.
- **Cause.** A receipt or checkpoint that a recovery dropped still verifies, so `f + 1` servers must give it.
- **No fix.** The client gets the same two responses if the denial is honest and the receipt was dropped. Accepting it, as 0.3.0 did, tells that voter that a lost ballot is counted, which
  `test_one_server_cannot_present_a_dropped_receipt` forbids. The brief allows a delay, but no wrong answer. The same holds for the checkpoint of an export.
- **Test.** `test_receipt_is_found_if_one_server_denies_it_and_one_has_it` in `tests/admin/test_malicious_server.py` restores the earlier case, and is expected to fail.
- **Cost.** None, since the product is unchanged.
