//! Scripted scenarios over the production state machines, most of them in the simulator.

mod announcements;
mod answer_requests;
mod availability;
mod certificates;
mod cheating;
mod deal_groups;
mod draw;
mod feeds;
mod firms;
mod gateway_recovery;
mod hostile_peers;
mod lanes;
mod late_deals;
mod ledger;
mod membership;
mod policy_approvals;
mod policy_recovery;
mod restarts;
mod roster;
mod statements;
mod substitute_deals;
mod substitutes;
mod support;
mod suspension;
mod witness_rules;
mod witnesses;
