# An auditor started without the volume of its shares

**Symptom.** Four of 10 auditors started once with an empty `shares` inside an intact data directory. When it returned, 20 of 200 payments had 3 holders.

**Fix.** An empty `shares` or `shares/vault`, or a dangling link in its place, needs `accept-disk`. An auditor records its disk only after it has opened
its store, so a crash during a first start leaves no state that is refused.

**Still open.** An earlier copy of the whole directory under the mount point has the same disk number, and lost 30 of 200 payments in the same
sequence. A number that grows at each start would refuse the copy, but would also end the unattended repair of an old disk.
