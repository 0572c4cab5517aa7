# An auditor started without the volume of its shares

**Symptom.** Four of 10 auditors started once with an empty `shares` inside an intact data directory. When it returned, 20 of 200 payments had 3 holders.

**Fix.** An empty `shares` or `shares/vault`, or a dangling link in its place, needs `accept-disk`. An auditor records its disk only after it has opened
its store, so a crash during a first start leaves no state that is refused.

An earlier copy of the whole directory under the mount point needed [a further check](../../data-directories.md#earlier-copies).
