# A profile-guided build, and a list of 1,000,000 keys

## Problem

Every role's profile is [flat](shared-costs.md), and a process runs cold code at each wake-up. The known remainders are small by the earlier profiles, so I built none of them:

| remainder | share of a payment at 20,000/s |
| --- | --- |
| [gateways check the votes' signatures](gateway-profile.md#failed-or-not-built) | 1.4% |
| [the archiver replays blocks and draws](ledger-cost.md#what-is-left) | about 1% |
| [the scan of the list](shared-messages.md#the-scan-stays) | 2 to 3% |

Profile-guided optimization applies to all the rest of the user code.

## Choice

[`deploy/build-with-profile.sh`](../deploy/build-with-profile.sh) builds an instrumented executable, runs the default cluster at 500/s and 2,000/s with a re-audit and a refresh, and builds again.
It is optional, since it takes two release builds and `llvm-profdata`. A profile in the repository would be stale after the next change. The published figures are of the plain release build.

## Measurements

Both executables have one codegen unit and thin LTO, and the same source: 9f8d91be with the dealer's answer key and the idle tick. The training ran on a Xeon.

On that Xeon, with a load average of 60 to 165, so that only CPU times count. The loads alternated, and the idle clusters ran side by side.

| figure | release | profile-guided |
| --- | --- | --- |
| CPU for a payment at 580/s, µs | 10,369, 10,909, 11,338 | 8,293, 8,962, 9,579 |
| the same with both clusters loaded at once, which made few blocks | 9,159, 7,786, 8,424 | 7,343, 7,490, 8,121 |
| idle cores | 0.34, 0.33, 0.32 | 0.26, 0.31, 0.27 |

Resharing and re-audits were not timed with this build.

**A wrong result.** My first comparison on an idle machine showed no gain: 867, 866 and 869 µs at 20,000/s against 870, 839 and 864. Only the instrumented build had `RUSTC_BOOTSTRAP=1`, which changes the mangling of
symbols. No function matched its profile, and the compiler printed no warning. The script builds both in one environment.

## 1,000,000 listed keys

The release build at 20,000/s for 10 s, in turn on 32 idle AMD EPYC vCPUs, with at most 1 s stolen. Only the runs with the shorter list followed a load at 580/s.

| listed keys | CPU, µs | all links, KB | p50, ms |
| --- | --- | --- | --- |
| 400,000 | 870, 839, 864 | 34.0, 33.9, 34.1 | 94, 91, 94 |
| 1,000,000 | 1,008, 980, 1,041 | 40.4, 40.5, 40.4 | 108, 102, 109 |

**The longer list adds 16 to 20%, above the goal of 15%.** The [earlier 2 to 3%](shared-messages.md#the-whole-network) came from a saturated machine. Besides the scan, each proof grows with the fullest bucket, by 6.4 KB here.
More buckets would shorten it, but change the proof's format.
