# Several questions, and the rules that decide them

## Problem

Release 0.5.0 took one question with at most eight options. Of eight election files written as a new user would, it refused six and mishandled two:
"None of the above" could win a seat, and `majority = "2/3"` ignored `tie = "reject"`, so 8 to 4 passed. Its results also called 10 Yes, 6 No and 4 blank
"tied" under an absolute majority, called members "votes", and said of a motion without votes both that it failed and that a tie passes.

## Rules

`Rules` had six named majorities, a fraction, a tie rule that only one half obeyed, and a flag for "of all members". The ignored `tie` followed from that: a field
existed for rules that did not read it. It now has a fraction, `is_strict` and a base, which every rule reads. The file's names and `tie` are only syntax.

| Question | Options | Choice |
| --- | --- | --- |
| `"2/3"` with `tie = "reject"` | Read it as "more than 2/3", or refuse | Refuse, and name both spellings. Many such files kept `tie` from the example and mean "at least". |
| A share for a winner | Infer a choice when `motion_option` is missing, or require `seats` | `seats`. A motion whose author forgot `motion_option` would silently become a choice. |
| Blank answers with several choices | A hidden slot for "not empty"; an exclusive option; all ballots as the base | An exclusive option, which needs no new constraint in the proof. A share of the votes with `min_choices = 0` is refused. Without a required share, percentages are of all ballots. |
| "None of the above" with several seats | It takes one seat; it voids the question if it leads; it competes for every seat | Every seat. This is one ranking for any number of seats, and equality with it is an ordinary reported tie. |
| Options that cannot win | 0.5.0 required `abstention_options = []` for over two candidates | `seats` and `randomize_options` state the same. A few English labels get their role, which the summary shows; a word list cannot cover other languages, so the old refusal stays for files without those keys. |
| Texts in several languages | A map in each text, or one wording for each language | One wording, so that a reader never sees two languages by accident. A missing text is refused. |
| Explanations | A Markdown library, or paragraphs and links | Paragraphs and links, parsed once into spans. Markdown would turn `*`, `<` and `1.` into markup, and need a second parser or HTML in the page. |
| The result's shape | `counts` flat or nested by the number of questions; or `questions`, with the old fields repeated | `questions` always. The old fields repeat the only question, and are null otherwise, so an old program fails instead of reading one question of many. |

The rules take a `Tally`: the number of ballots and each option's count. Postal totals can be added to it before `build_result`.

`tests/election/test_outcome_properties.py` compares outcomes with a count that enumerates every way to break ties. Our first validation refused every
multi-choice question with `min_choices = 0` under the default rules, which broke the layout's tests; only a required share needs an exact number of blanks.

## `ruvera vote`

- **A stale choice (K204).** No write can record a new choice on a full disk, so `--resume` cannot trust the stored one. Printing it for confirmation would put ballots
  in logs. The member gives the choice again instead: the same one continues the stored attempt. This deleted the erasure before the prompt, and its two notices.
  The cost is that a member who resumes a long ballot answers it again.
- **A full standard error pipe** blocked the event loop in a progress line. `O_NONBLOCK` would change the pipe for other processes, and a writer thread needs
  a queue and a rule for the exit. The command polls the descriptor, and drops what does not fit. Prompts use the blocking stream. Another process that fills
  the pipe between the poll and the write can still block it.

## Not planned

A key majority guesses the vote of a member of weight 10 among 23 of weight 1 in 98% of simulated cases, against 58% with equal weights. The officer's guide gives the reasons for districts, proxies and revoting.
