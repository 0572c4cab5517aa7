# The Python example released a payment twice, and filed a false statement (P33)

**Found by** model testers of the clients and of the user's view.

**Symptoms.** A repeated row was released and subtracted twice, and a payment to oneself was subtracted. A refused payment was voided, which ended its id. In a stall of over
120 s the void raised `TimeoutError`. A second run could void what the first had released. A refused statement gave status 0.

**Cause.** The example kept no state, summed rows instead of payments, and treated every result but a pass alike.

**Fix.** A SQLite journal has one decision for each id, written before it takes effect. The intent to void is a decision too: otherwise a second run could release a payment whose void
is still in the network. The closing balance comes from the journal, and is filed only if it agrees with the totals. Only the wait for a verdict has a timeout.

Asking the gateway instead of a journal does not work, since it cannot know whether a passed payment was released. The journal lies beside the configuration, not beside the payments,
so that it covers a renamed or second file.

**Cost.** One synchronous write for each released payment, and two for a voided one. A kill between the write and the output loses that `release` line; only a common transaction with the books avoids that.

**Tests.** `test_gate_payments.py` crashes the example before and after each request, and runs it twice more.
