# The victims of one liar displaced the other from a retry's exclusions

**Found by** the simulator, when later changes redrew seed 0 of `retries_exclude_two_liars_that_make_their_victims_suspects`, which is its test.

**Symptom.** The fifth job gave a seat to a liar that four honest auditors had accused, and that the three previous jobs had excluded.

**Cause.** The liars had made 7 auditors suspects, too many to exclude, so only the fault table kept them from the seats. It excludes at most 3 firms.
One liar held the last row, and withheld its values from new holders. Each of those victims left the row incomplete, which is weak evidence against it.
The other liar had no part in that row, so its weight decayed, until two victims took the second and third exclusion.

**Fix.** From version 5 on, up to 2 further suspects are excluded, those with the most weight in the conflicts that no exclusion has hit. The limit of 3 firms has never applied to suspects.
Nothing changes while all suspects can be spared.

| option | verdict |
| --- | --- |
| No weak evidence against an accuser | A liar that stores nothing would avoid it by accusing anyone. Excluding a victim also makes a withholding holder choose another. |
| Weak evidence only breaks ties | Stale conflicts could take the only spare firm for 10 minutes. |
| A limit above 3 firms | It would expose rows to further committees after every failure, not only where 4 firms have named a suspect. |

**Cost.** While the suspects are too many, a retry may leave out 2 further auditors, so fewer firms are spare for excluding a holder's accusers.

**Not fixed.** A liar still gets a seat if every auditor in conflict with it is excluded. The conflicts then do not tell who lies.
