# Clock steps of under a day closed today (P10)

**Found by** a review by a model, and shown by a model tester: 17 steps of 23 hours closed today for good, without an alert.

**Cause.** `WallClock::advance` compared each offset with the last accepted one. An unconfirmed step had the same fault: further changes of under a day kept its first, possibly short, wait.

**Fix.** From protocol version 5 on, accepted forward changes add up, and the sum falls by a second in each second of confirmed time, so drift and short stops never reach a day. A step's wait follows its
present size, and starts again once it has moved by a day from its start. A step that has confirmed itself leaves the sum at a day, or each short wait would admit another free day.

Comparing with the offset of a day ago, as the triage proposed, needs a history of offsets for the same effect. Backward steps already added up, since the offset does not follow them.

**Cost.** Stops that exceed the time between them by over a day in sum now count as a step, as one long stop does.

**Not fixed.** Groups that a member has opened on the far dates of a wrong time count toward its own limit until those dates close (N36). They hold accepted payments, and the limit bounds a block's result.

**Tests.** `clock_steps::steps_of_under_a_day_add_up` and `sum_of_the_steps_falls_with_ledger_time` in the jobs' tests.
