# A refresh that was repeated after the upgrade did nothing

**Found by** a model tester of the upgrade, as a lead.

**Symptom.** Within 24 hours of a refresh under 0.2.0, each firm's first `refresh` after the upgrade printed that one and exited with 0. A further refresh that had been pending never ran.

**Cause.** A command counts as a late run until its firm has confirmed the latest refresh, and 0.2.0 recorded no confirmations.

**Fix** (`convert_refresh_confirmations`). The conversion takes over the rule of 0.2.0: the firms of that quorum count as having confirmed it, and all firms do if a further refresh was pending.

**Test.** `refresh_after_the_upgrade_follows_an_earlier_one_only_as_a_late_approval` failed without the fix. On real processes, the repeated command started no refresh before the fix and one after it (one run each).

**Cost.** A firm of the quorum that repeats a `refresh --wait` that the upgrade interrupted proposes a further refresh, as it did under 0.2.0.
