# A profile for the demo

The README's first command built the release profile, which a review timed at 5 to 8 minutes on 32 cores. With one codegen unit, the last crates compile one after the other on one core each.

| profile | result |
| --- | --- |
| level 2, 64 units, no LTO | 229 s and 27 CPU-minutes on a busy machine. Over half of the time was the chain from `curlew-ledger` to `curlew`. |
| level 0, with level 1 for all dependencies and 2 for the cryptography | 252 s on a busier one. `package."*"` also optimizes `syn` and the procedural macros, which everything waits for. The demo took 4 times the CPU. |
| level 1, 256 units, no LTO, and level 0 for three of the last crates | Chosen as `quick`: 86 s on an idle machine, and 98 s with the whole demo. |

Each is one run, with the dependencies already downloaded. Deployments and benchmarks keep `release`.
