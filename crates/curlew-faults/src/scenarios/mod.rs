//! The named scenarios. Each starts on a working cluster and leaves no fault in force.

mod byzantine;
mod churn;
mod daily;
mod outages;
mod reaudit;
mod recovery;
mod replicas;
mod upgrades;
mod verifiers;

use std::time::Duration;

use anyhow::ensure;
use curlew_devnet::cluster::Role;

use self::recovery::NodeFault;
use self::replicas::ReplicaFault;
use crate::testbed::Testbed;

/// How long the load runs under a fault. It exceeds the acceptance deadline.
const FAULT_DURATION: Duration = Duration::from_secs(4);
/// How long the load runs before and after the faults.
pub(crate) const BASELINE_DURATION: Duration = Duration::from_secs(2);

/// The groups whose variants each need a new cluster, because the ledger remembers their liars,
/// roster changes and closed dates.
const ISOLATED_GROUPS: [&str; 5] = ["churn", "daily", "reaudit", "upgrade", "verifiers"];

#[derive(Clone, Copy, Debug)]
enum Kind {
    FirmLoss,
    FewHolders,
    Refusal,
    LedgerStall,
    TotalCrash,
    /// Here and below, the number selects auditors that earlier variants have not got suspended.
    LyingAuditor(usize, &'static str),
    Collusion(usize, &'static str, &'static str),
    CheatingMember(&'static str),
    ForgedPass,
    Withholder,
    SlowFirm,
    FaultyLedger(&'static str),
    Recovery(usize, Role, NodeFault),
    Failover(ReplicaFault),
    DestroyedFirm,
    CorruptDisks,
    RandomKills,
    OldShare,
    FourHolders,
    ResharingLiar(&'static str),
    DailyLiar(&'static str),
    DailyCheater(&'static str),
    TwoLyingFirms,
    LostCommittee,
    Reaudit(Option<&'static str>),
    RollingUpgrade,
    UnpreparedUpgrade,
    StoppedAttesters,
    Divergence(&'static str),
    DivergentReplay,
}

/// A sequence of faults and expectations.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// `GROUP` or `GROUP/VARIANT`.
    pub name: String,
    kind: Kind,
}

impl Scenario {
    /// Returns every scenario. Those of one group are adjacent.
    pub fn list_all() -> Vec<Self> {
        let mut scenarios = Vec::new();
        let mut add = |name: String, kind| scenarios.push(Self { name, kind });
        add("firm-loss".into(), Kind::FirmLoss);
        add("few-holders".into(), Kind::FewHolders);
        add("refusal".into(), Kind::Refusal);
        add("ledger-stall".into(), Kind::LedgerStall);
        add("total-crash".into(), Kind::TotalCrash);
        for (index, (lie, cheat)) in byzantine::COLLUSIONS.into_iter().enumerate() {
            add(format!("collusion/{lie}"), Kind::Collusion(index, lie, cheat));
        }
        for (index, lie) in byzantine::AUDITOR_BEHAVIOURS.into_iter().enumerate() {
            add(format!("lying-auditor/{lie}"), Kind::LyingAuditor(index, lie));
        }
        for cheat in byzantine::MEMBER_BEHAVIOURS {
            add(format!("cheating-member/{cheat}"), Kind::CheatingMember(cheat));
        }
        add("verifiers/forged-pass".into(), Kind::ForgedPass);
        add("verifiers/withholder".into(), Kind::Withholder);
        add("verifiers/slow-firm".into(), Kind::SlowFirm);
        for behaviour in byzantine::LEDGER_BEHAVIOURS {
            add(format!("faulty-ledger/{behaviour}"), Kind::FaultyLedger(behaviour));
        }
        for role in [Role::Auditor, Role::Ledger, Role::Gateway] {
            for (index, (name, fault)) in NodeFault::ALL.into_iter().enumerate() {
                add(
                    format!("{}-recovery/{name}", role.as_str()),
                    Kind::Recovery(index, role, fault),
                );
            }
        }
        for (name, fault) in ReplicaFault::ALL {
            add(format!("gateway-failover/{name}"), Kind::Failover(fault));
        }
        add("churn/destroyed-firm".into(), Kind::DestroyedFirm);
        add("churn/damaged-disks".into(), Kind::CorruptDisks);
        add("churn/random-kills".into(), Kind::RandomKills);
        add("churn/old-share".into(), Kind::OldShare);
        add("churn/four-holders".into(), Kind::FourHolders);
        for lie in churn::LIES {
            add(format!("churn/{lie}"), Kind::ResharingLiar(lie));
        }
        for lie in daily::LIES {
            add(format!("daily/{lie}"), Kind::DailyLiar(lie));
        }
        for cheat in daily::CHEATS {
            add(format!("daily/{cheat}"), Kind::DailyCheater(cheat));
        }
        add("daily/two-lying-firms".into(), Kind::TwoLyingFirms);
        add("daily/lost-committee".into(), Kind::LostCommittee);
        add("reaudit/lost-holders".into(), Kind::Reaudit(None));
        for lie in reaudit::LIES {
            add(format!("reaudit/{lie}"), Kind::Reaudit(Some(lie)));
        }
        add("upgrade/rolling".into(), Kind::RollingUpgrade);
        add("upgrade/stopped-attesters".into(), Kind::StoppedAttesters);
        add("upgrade/unprepared".into(), Kind::UnpreparedUpgrade);
        for behaviour in ["divergent-result", "divergent-state"] {
            add(format!("upgrade/{behaviour}"), Kind::Divergence(behaviour));
        }
        add("upgrade/divergent-replay".into(), Kind::DivergentReplay);
        scenarios
    }

    /// Returns the variants of `selection` if it is a group that cannot share a cluster, and
    /// otherwise `selection`.
    pub fn split_selection(selection: &str) -> Vec<String> {
        if !ISOLATED_GROUPS.contains(&selection) {
            return vec![selection.into()];
        }
        let all = Self::list_all().into_iter();
        all.filter(|scenario| scenario.get_group() == selection).map(|it| it.name).collect()
    }

    /// Returns the scenarios that the comma-separated groups or full names in `selection` denote.
    pub fn select(selection: &str) -> anyhow::Result<Vec<Self>> {
        let mut scenarios = Vec::new();
        for name in selection.split(',') {
            let previous_count = scenarios.len();
            let all = Self::list_all().into_iter();
            scenarios.extend(all.filter(|other| other.name == name || other.get_group() == name));
            ensure!(scenarios.len() > previous_count, "no scenario is called {name:?}; see `list`");
        }
        Ok(scenarios)
    }

    /// Returns the part of the name before the slash.
    pub fn get_group(&self) -> &str {
        self.name.split_once('/').map_or(&self.name, |(group, _)| group)
    }

    /// Whether the nodes need the feature `byzantine`.
    pub fn has_liar(&self) -> bool {
        self.has_cheater()
            || matches!(
                self.kind,
                Kind::FirmLoss
                    | Kind::LyingAuditor(..)
                    | Kind::Withholder
                    | Kind::FaultyLedger(_)
                    | Kind::FourHolders
                    | Kind::ResharingLiar(_)
                    | Kind::DailyLiar(_)
                    | Kind::TwoLyingFirms
                    | Kind::Divergence(_)
                    | Kind::DivergentReplay
                    | Kind::Reaudit(Some(_))
            )
    }

    /// Whether the cluster starts with the previous release.
    pub fn is_upgrade(&self) -> bool {
        self.get_group() == "upgrade"
    }

    /// The fewest gateway processes that each member needs.
    pub fn get_min_gateway_count(&self) -> usize {
        if let Kind::Failover(_) = self.kind { replicas::MIN_REPLICA_COUNT } else { 1 }
    }

    pub(crate) fn has_cheater(&self) -> bool {
        matches!(
            self.kind,
            Kind::Collusion(..)
                | Kind::CheatingMember(_)
                | Kind::DailyCheater(_)
                | Kind::ForgedPass
        )
    }

    pub(crate) async fn run(&self, testbed: &mut Testbed) -> anyhow::Result<()> {
        testbed.begin_phase(&self.name);
        match self.kind {
            Kind::FirmLoss => outages::run_firm_loss(testbed).await,
            Kind::FewHolders => outages::run_few_holders(testbed).await,
            Kind::Refusal => outages::run_refusal(testbed).await,
            Kind::LedgerStall => outages::run_ledger_stall(testbed).await,
            Kind::TotalCrash => outages::run_total_crash(testbed).await,
            Kind::LyingAuditor(index, lie) => byzantine::run_liar(testbed, index, lie).await,
            Kind::Collusion(index, lie, cheat) => {
                byzantine::run_collusion(testbed, index, lie, cheat).await
            }
            Kind::CheatingMember(cheat) => byzantine::run_cheater(testbed, cheat).await,
            Kind::ForgedPass => verifiers::run_forged_pass(testbed).await,
            Kind::Withholder => verifiers::run_withholder(testbed).await,
            Kind::SlowFirm => verifiers::run_slow_firm(testbed).await,
            Kind::FaultyLedger(behaviour) => byzantine::run_faulty_ledger(testbed, behaviour).await,
            Kind::Recovery(index, role, fault) => {
                recovery::run_recovery(testbed, index, role, fault).await
            }
            Kind::Failover(fault) => replicas::run_failover(testbed, &self.name, fault).await,
            Kind::DestroyedFirm => churn::run_destroyed_firm(testbed).await,
            Kind::CorruptDisks => churn::run_corrupt_disks(testbed).await,
            Kind::RandomKills => churn::run_random_kills(testbed).await,
            Kind::OldShare => churn::run_old_share(testbed).await,
            Kind::FourHolders => churn::run_four_holders(testbed).await,
            Kind::ResharingLiar(lie) => churn::run_liar(testbed, lie).await,
            Kind::DailyLiar(lie) => daily::run_liar(testbed, lie).await,
            Kind::DailyCheater(cheat) => daily::run_cheater(testbed, cheat).await,
            Kind::TwoLyingFirms => daily::run_two_lying_firms(testbed).await,
            Kind::LostCommittee => daily::run_lost_committee(testbed).await,
            Kind::RollingUpgrade => upgrades::run_rolling_upgrade(testbed).await,
            Kind::StoppedAttesters => upgrades::run_stopped_attesters(testbed).await,
            Kind::UnpreparedUpgrade => upgrades::run_unprepared_upgrade(testbed).await,
            Kind::Divergence(behaviour) => upgrades::run_divergence(testbed, behaviour).await,
            Kind::DivergentReplay => upgrades::run_divergent_replay(testbed).await,
            Kind::Reaudit(lie) => reaudit::run_reaudits(testbed, lie).await,
        }
    }
}
