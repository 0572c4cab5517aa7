# Seed 5292: a leaver stayed leaving

**Found by** the simulator at 76d13e92, as `JobsFinish`.

**Cause.** Three lost disks left one payment with 3 honest holders, among them a leaver, and a liar that posts false claims. The liar denied its share in the leaver's drain, which therefore ended with one stranded payment.
In the next repair it claimed the share, and the payment moved. The checker then saw no row that cannot move, and required the retirement.

**Result.** It is outside the promises, which need 4 honest holders. The checker is unchanged. The ledger now [retires such a leaver](stranded-leaver-stays.md).
