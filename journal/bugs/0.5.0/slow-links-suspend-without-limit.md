# Members' slow links suspended any number of auditors (P40)

**Found by** a review by a model, and shown by a model tester: 2 of 4 members with 100 ms of delay got 8 of 20 healthy auditors suspended.

**Cause.** Late acknowledgements are evidence from members, but `select_auditors` bounded only the number of eligible firms.

**Fix.** From protocol version 5 on, slow auditors share the limit of the accused ones: 3, or a tenth of all. Accused auditors go first, and then the suspensions that are in force.
A separate limit would have doubled what colluding members can remove. Exempting auditors whose own heartbeats report delays was not built, because the reports do not state their evidence.

**Cost.** With 2 auditors in each of 12 firms, a second slow firm keeps one auditor in the draw. A late seat still goes to a substitute.

**Test.** `slow_firms::slow_auditors_count_toward_the_limit_of_the_members_evidence`.
