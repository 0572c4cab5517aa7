//! Reconstructs every payment of an upgraded cluster from its shares, and compares it with the files and the totals.

use std::collections::{BTreeMap, BTreeSet};

use curlew_faults::records::RecordReader;
use curlew_rules::TransactionKind;
use serde_json::Value;

use crate::harness::{TestCluster, wait_until};

/// The settlement date, currency, sender and receiver of a payment.
type Flow = [String; 4];

/// The flow and the amount in minor units of each position.
pub struct StoredPayments(BTreeMap<u64, (Flow, u64)>);

fn get_text(row: &Value, key: &str) -> String {
    row[key].as_str().unwrap().to_owned()
}

fn parse_amount(row: &Value, key: &str) -> u64 {
    get_text(row, key).replace('.', "").parse().unwrap()
}

impl StoredPayments {
    /// Waits until exactly the listed payments are stored, each with 7 shares on one polynomial.
    pub fn read(cluster: &TestCluster) -> Self {
        let listing = cluster.run_command("verdicts").expect_rows();
        let expected = Vec::from_iter(listing.iter().map(|row| row["position"].as_u64().unwrap()));
        let local_cluster = cluster.open_cluster();
        let reader = RecordReader::new(&local_cluster, &[]).unwrap();
        let get_name = |index: usize| local_cluster.members().names()[index].clone();
        // A read fails if a job deletes a file meanwhile.
        wait_until("every listed payment has 7 consistent shares", || {
            let mut payments = BTreeMap::new();
            let result = reader.read_records(|stored| {
                let is_payment = stored.info.terms.kind == TransactionKind::Payment;
                if let Some(record) =
                    stored.record.filter(|_| is_payment && stored.holder_count == 7)
                {
                    let flow = [
                        stored.info.terms.settlement_date.to_string(),
                        stored.info.terms.currency.to_string(),
                        get_name(stored.info.member.0.into()),
                        get_name(record[0].imaginary.value() as usize),
                    ];
                    payments.insert(stored.info.position, (flow, record[0].real.value()));
                }
                Ok(())
            });
            (result.is_ok() && payments.keys().eq(&expected)).then_some(Self(payments))
        })
    }

    /// Checks that each payment of `files` is a repetition of a stored one with its flow and amount.
    pub fn check_files(&self, cluster: &TestCluster, files: impl IntoIterator<Item = String>) {
        let mut positions = BTreeSet::new();
        for file in files {
            let rows = cluster.run_offline(&format!("validate {file} --output json")).expect_rows();
            let results = cluster.run_command(&format!("submit {file} --wait")).expect_rows();
            assert_eq!(results.len(), rows.len(), "{file}");
            for (row, result) in rows.iter().zip(results) {
                let flow = ["settlement_date", "currency", "member", "counterparty"]
                    .map(|key| get_text(row, key));
                let (position, expected) =
                    (result["position"].as_u64().unwrap(), (flow, parse_amount(row, "amount")));
                assert_eq!(self.0.get(&position), Some(&expected), "{result}");
                assert!(positions.insert(position), "{result}");
            }
        }
    }

    /// Leaves out the payments of `date`.
    pub fn exclude_date(mut self, date: &str) -> Self {
        self.0.retain(|_, (flow, _)| flow[0] != date);
        self
    }

    /// Checks what each member has sent and received on each date, all of which must be closed.
    pub fn check_totals(&self, cluster: &TestCluster) {
        let mut expected = BTreeMap::<Flow, u64>::new();
        for (flow, amount) in self.0.values() {
            *expected.entry(flow.clone()).or_default() += amount;
        }
        let [mut sent, mut received] = [BTreeMap::new(), BTreeMap::new()];
        let days = expected.keys().flat_map(|[date, _, sender, receiver]| {
            [sender, receiver].map(|member| (date, member))
        });
        for (date, member) in BTreeSet::from_iter(days) {
            let arguments = format!("day totals {date} --member {member}");
            for row in cluster.run_command(&arguments).expect_rows() {
                let (currency, other) =
                    (&get_text(&row, "currency"), &get_text(&row, "counterparty"));
                let create_flow =
                    |sender, receiver| [date, currency, sender, receiver].map(String::clone);
                sent.insert(create_flow(member, other), parse_amount(&row, "sent"));
                received.insert(create_flow(other, member), parse_amount(&row, "received"));
            }
        }
        for (column, mut actual) in [("sent", sent), ("received", received)] {
            actual.retain(|_, amount| *amount > 0);
            assert_eq!(actual, expected, "{column}");
        }
    }
}
