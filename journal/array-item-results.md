# Each item of an array has its own result

**Problem.** An array was queued whole or not at all. One invalid item rejected 4,095 valid ones, and `submit` resent the rest once for
each. Across replicas, atomicity took reservations, a second phase, 30 s id locks and the relaying of locks. Two expected-failure tests
still got a 409 for an array of which a part was accepted, and a crash broke atomicity at a sole gateway too.

**Decision.** A conflict or an invalid item is a final state of that item. It exists only in the admission: nothing stores, forwards or
subscribes to it, so it cannot receive the updates of the other content under its id. An id still has one content, because its shard has
one writer on the ledger. The locks never contributed to that.

| format of a rejected item | a program for 0.3.0 |
| --- | --- |
| `{"result"}` or `{"problem"}`, as for lookups | breaks on every array, also on valid ones |
| 409 or 422 with the results inside | believes that nothing is queued, and may pay again under new ids |
| 200, with a new `status` | takes "neither refused nor pending" for accepted |
| 200, with `refused` | with `wait=none` it may read only the HTTP status, and then look up the id's other content |
| 207, with `refused` (chosen) | is safe if it checks for 200 or reads `status` |

The Rust client's `submit_payments` still fails for a rejected item, because a changed return type would not stop a caller that ignores it.

| an owner is overloaded after another has queued its part | result |
| --- | --- |
| 429 | It states that nothing is queued. |
| Retry each tick, as after a takeover | Resends up to 65,536 payments ten times a second to an overloaded process. |
| Keep the part at the coordinator as `pending` | Reports a conflict as queued. |
| 503 (chosen) | It has always meant that a part may be queued, and a retry is safe. |

**Count.** One timer, three tables (reservations, locks, own locks) and seven message variants went, and none came. An array among
*n* replicas took 4*n* messages for its two phases and at least 2*n* for its lock; it now takes 2*n* (counted, not timed). A request
without a rejected item builds no index map. A body with a malformed item is parsed four times.

**Wrong guess.** The first item with an id seemed the one to bind it. If that is a conflict, a true repetition after it would be one too,
so the first item that is not rejected binds it.
