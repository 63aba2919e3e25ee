# One member at a time in a browser

**Problem.** Households share phones. In 0.2.0, two presses of Back after "Finish and clear this
page" could show "Your choice: Yes". "Vote" showed the next member the first one's "Your ballot is
saved". Codes stayed in other tabs, and records in IndexedDB. The tests missed the first leak twice
over: Playwright disables the back/forward cache, and the local site sends `no-store`.

| Leak | Options not built | Chosen |
| --- | --- | --- |
| Back/forward cache | `Cache-Control: no-store` depends on the officer's host. A reload on `pageshow` leaves the choice in the cached document until then. | `pagehide` unmounts the application and terminates its worker. |
| Receipt | Never restoring it would show an empty form to a member whose phone discarded the tab. | The receipt replaces the code in `sessionStorage`, and only a reload restores it. |
| Other tabs | A `BroadcastChannel` misses a tab that is discarded or on the status page. | `localStorage` holds a hash of the current member's code. A tab compares it on load, on a `storage` event and when it becomes visible. |
| IndexedDB | Deleting everything would reset an uncounted member's exposure count, which servers cannot be trusted to keep. | A receipt deletes its record. Another code or "Finish" reduces each unlocked record to the count and an unresolved seat, or deletes it. |

Each screen also names the code's last four characters, which are its checksum.

**Costs.**

- A member with two codes cannot keep two ballots open. The first tab says why it was cleared. A
  running cast is exempt, or the next member would stall a cluster.
- A member who opens the link again sees "You have already voted", not "saved", and needs a
  connection for it.
- Another member's code also deletes when an unexposed member began, so that member counts as a
  newcomer in the grace.
- An unfinished member's code survives a visit to the status page, so "Vote" can open that ballot
  for someone else. The link in the history could do the same.

**Checks.** The Firefox and WebKit test, run against 0.2.0, failed at "Your ballot is saved" after
Back, as it should. With the unmounting, the reload rule, the tab comparison, the lock check and the
reduction all removed in one copy, all six tests of `shared-device.test.ts` failed. I did not remove
them one at a time. The history test requires that one page really came from the cache.

## 0.4.0: ask whose code it is

The last cost above was a fault: the next member opened the plain address and cast under the first
one's code. "Only a reload restores a receipt" was a wrong guess too, since the navigation type does
not say who holds the device.

| Option | Verdict |
| --- | --- |
| Store the code only during a cast | A change of language, a look at the status page or a discarded tab would lose it, and a restored cast would still end in the next member's "vote again". |
| Restore the code only on a reload | The next member can reload as well. |
| Ask before any ballot or outcome of a restored code | Chosen. It costs the owner one tap after a reload. |

A restored cast resumes before the answer, or it would stall its cluster. A tab that is simply left
open is the same fault without a page load, so 10 minutes without input also bring the question and
erase the choice. That time is twice the longest cast, and was not tuned with users. A member who
answers "yes" wrongly is not stopped.
