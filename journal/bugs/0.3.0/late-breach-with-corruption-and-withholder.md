# A breach shows late if one auditor withholds and another has corrupt shares

**Found by** a model's sweep of the simulator: seed 7187 at 76d13e92. It also fails at 6df0cdaa, with the same run until 131 s.

**Symptom.** With 8 firms, the second checkpoint ends at 159 s, and `TimelyExposure` fails. No verdict is wrong.

**Promise.** D3 allows one faulty auditor, and this run has two. Auditor 8 withholds all job messages, and auditor 4 has corrupt inputs from 14 s on.
The checker does not count corruption as a fault. It is unchanged, since that is how it found [a bug without liars](repeated-checkpoint-aborts.md).

**Cause.**

1. Crashes of two further auditors fail the first checkpoint's repair twice. The next attempt includes all holders, and the withholder stretches it to 35 s. That checkpoint ends at 99 s, and the corruption is still unrepaired.
2. The second checkpoint excludes the withholder, and its runs then name the firm of auditor 4. The retry excludes that firm's other auditor.
3. Later retries exclude the whole firm. Only one firm is spare, so they readmit the withholder, and time out on it again. Each change of the dealers can also need a repair of up to 11 s.

**Attempts.** Neither was kept.

| variant | result |
| --- | --- |
| no change | The scripted checkpoint takes 54 to 59 s with 8 firms, and 43 to 50 s with 12, in 8 seeds each. A breach can wait for the interval of 15 s as well. |
| repair the corruption after any failed attempt that has excluded a dealer | 45 to 46 s with 8 firms, but 49 to 54 s with 12, and still up to 64 s if the corrupt auditor's firm has 5 auditors |
| record further evidence against the corrupt auditor of the named firm | It outweighs the evidence against the withholder, which is readmitted sooner. Seed 7187 still fails. |

**Fix.** The first variant, with a repair that avoids the withholder and keeps its lock; see [the rounds of a checkpoint](../../checkpoint-rounds.md#repairs).

**Test.** `breach_shows_within_sixty_seconds_despite_corruption_and_a_withholding_auditor`, and the same among 12 firms. Firms of several auditors were not run again.
