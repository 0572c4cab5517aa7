# A node in a crash loop fired no lasting alert

Found by a model tester of the operator's tools, with a real Prometheus and a ledger node on a full disk.

**Cause.** A third of the scrapes reached it. Each of those restarted the wait of `CurlewNodeDown`, and each other one that of `CurlewNodeNotReady`.

**Fix.** The second alert uses the last reading of 5 minutes. Their maximum, as proposed, would delay every such alert by that window.

**Test.** The crash loop in `deploy/prometheus/alerts.test.yml`.
