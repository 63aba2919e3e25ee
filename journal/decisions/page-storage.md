# The page's storage is a log of revisions

## Problem

A write read the row, checked the fencing token in JavaScript, and wrote it, all in one transaction. A tab that froze between
those steps kept the transaction open. Every other tab timed out after 10 s and said that the browser cannot store data. One aborted
transaction also ended a cast, and WebKit aborts them at suspension.

## Options

| Option | Result |
| --- | --- |
| Change the message to "close your other tabs" | The cast still fails. |
| Call `commit()` after the `put` | The transaction still waits for JavaScript after the `get`. |
| A `put` of the row plus an `add` of a revision number, with `commit()` | The fence then depends on the browser aborting a committing transaction whose other request failed. Not tried: a wrong browser would let a superseded tab deal. |
| The `add` of the next revision number is the write | Chosen. One request decides, and no transaction waits for JavaScript. |

Revision numbers are global, so an erased revision keeps no key. They cannot be deleted, since a slow writer could then reuse one. A write takes
three transactions instead of one, of which one syncs. A write of another key costs a retry.

The database has a new name, so a page of an earlier release on the same origin keeps its data. Each access is attempted twice.

## Checks

A browser test stops a worker in an endless loop inside a write's success handler, and a second tab then takes over. Another aborts one transaction.
Firefox and WebKitGTK cast with a reload. A process that is suspended between a request and its `commit()`, which are in one task, can still block.
