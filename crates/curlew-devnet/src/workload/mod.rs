//! Synthetic payments with skewed members, counterparties, parties and currencies.
//!
//! A payment is a function of the seed and its index, so a backlog needs to store only indices.

use std::sync::Arc;

use anyhow::ensure;
use curlew_operator::policy::synthetic::{DEFAULT_LIMITS, LISTED_PARTY_COUNT, format_listed_party};
use curlew_rules::{
    Currency, MAX_AMOUNT, MemberDirectory, MemberId, PaymentRecord, Policy, SettlementDate,
    SizeClass, format_amount,
};
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;

const PARTY_COUNT: f64 = 1e6;

/// The fraction of payments in which one party is on the synthetic sanctions list.
const LISTED_FRACTION: f64 = 0.01;

/// The parameters of a [`Workload`].
#[derive(Clone, Debug)]
pub struct WorkloadOptions {
    /// Determines everything about the payments except their ids.
    pub seed: u64,
    /// A payment's id is this text followed by its index.
    pub id_prefix: String,
    /// The date of every payment.
    pub settlement_date: SettlementDate,
    /// The number of parties that each payment names.
    pub size_class: SizeClass,
    /// The member that sends every payment, instead of a skewed choice.
    pub sender: Option<MemberId>,
}

/// An unbounded sequence of payments that are valid under one policy.
pub struct Workload {
    options: WorkloadOptions,
    members: MemberDirectory,
    /// The members that can be a party on the settlement date, by descending share of the traffic.
    eligible_members: Vec<MemberId>,
    policy: Arc<Policy>,
    /// The seed after mixing, so that consecutive seeds share no payment.
    stream_id: u64,
    settlement_date: String,
    currencies: Vec<Currency>,
    member_ranks: WeightedIndex<f64>,
    currency_ranks: WeightedIndex<f64>,
    party_ranks: Zipf<f64>,
}

impl Workload {
    /// Creates payments between `members` with amounts around the limits of `policy`.
    pub fn new(
        members: MemberDirectory,
        policy: Arc<Policy>,
        options: WorkloadOptions,
    ) -> anyhow::Result<Self> {
        let mut currencies = policy.currencies().to_vec();
        ensure!(!currencies.is_empty(), "the policy has no limits, so no payment is valid");
        currencies.sort_by_key(|currency| {
            DEFAULT_LIMITS.iter().take_while(|(common, _)| common != currency).count()
        });
        let eligible_members: Vec<_> = ((0..=u8::MAX).map(MemberId).zip(policy.eligibilities()))
            .take(members.member_count())
            .filter_map(|(member, it)| it.can_send(options.settlement_date).then_some(member))
            .collect();
        let create_zipf = |count| WeightedIndex::new((1..=count).map(|rank| 1.0 / rank as f64));
        Ok(Self {
            stream_id: SmallRng::seed_from_u64(options.seed).random(),
            settlement_date: options.settlement_date.to_string(),
            member_ranks: create_zipf(eligible_members.len())?,
            eligible_members,
            currency_ranks: create_zipf(currencies.len())?,
            party_ranks: Zipf::new(PARTY_COUNT, 1.0)?,
            currencies,
            options,
            members,
            policy,
        })
    }

    /// Returns the sender of the payment at `index`, without generating the rest.
    pub fn get_sender(&self, index: u64) -> MemberId {
        self.start_payment(index).0
    }

    /// Returns the payment at `index`.
    pub fn generate_payment(&self, index: u64) -> PaymentRecord {
        let (member, mut rng) = self.start_payment(index);
        let counterparty = loop {
            let candidate = self.sample_member(&mut rng);
            if candidate != member || self.eligible_members.len() == 1 {
                break candidate;
            }
        };
        let currency = self.currencies[rng.sample(&self.currency_ranks)];
        let limits = self.policy.get_transaction_limits(member, currency);
        let limit = limits.expect("the currency is the policy's")[usize::from(counterparty.0)];
        let get_name = |id: MemberId| self.members.names()[usize::from(id.0)].clone();
        let mut record = PaymentRecord {
            payment_id: format!("{}{index}", self.options.id_prefix),
            member: get_name(member),
            counterparty: get_name(counterparty),
            amount: format_amount(sample_amount(&mut rng, limit), currency),
            currency: currency.to_string(),
            settlement_date: self.settlement_date.clone(),
            ..PaymentRecord::default()
        };
        self.add_parties(&mut rng, &mut record);
        record
    }

    fn start_payment(&self, index: u64) -> (MemberId, SmallRng) {
        let mut rng = SmallRng::seed_from_u64(self.stream_id ^ index);
        (self.options.sender.unwrap_or_else(|| self.sample_member(&mut rng)), rng)
    }

    fn sample_member(&self, rng: &mut SmallRng) -> MemberId {
        self.eligible_members[rng.sample(&self.member_ranks)]
    }

    fn add_parties(&self, rng: &mut SmallRng, record: &mut PaymentRecord) {
        let [debtor, creditor] = [(); 2].map(|()| rng.sample(self.party_ranks) as u64);
        record.debtor = format!("PAYER{debtor:015}");
        record.creditor = format!("PAYEE{creditor:015}");
        if self.options.size_class >= SizeClass::Six {
            // A legal form would give each name a second key, and so would a part with the syntax of a BIC.
            record.debtor_name = Some(format!("Firm {debtor}"));
            record.creditor_name = Some(format!("Shop {creditor}"));
            record.debtor_agent = Some(format!("XPAYGB{:02}XXX", debtor % 100));
            record.creditor_agent = Some(format!("XPAYFR{:02}XXX", creditor % 100));
        }
        let other_count = self.options.size_class.key_count().saturating_sub(6);
        record.other_identifiers = (0..other_count)
            .map(|index| format!("ACCT{:016}", debtor * 100 + index as u64))
            .collect();
        if rng.random_bool(LISTED_FRACTION) {
            let mut fields = vec![&mut record.debtor, &mut record.creditor];
            fields.extend(record.debtor_agent.iter_mut().chain(&mut record.creditor_agent));
            fields.extend(&mut record.other_identifiers);
            let field_index = rng.random_range(..fields.len());
            *fields[field_index] = format_listed_party(rng.random_range(..LISTED_PARTY_COUNT));
        }
    }
}

/// Returns `limit` for 1% of the payments, one minor unit more for 1%, up to twice `limit` for 1%,
/// and otherwise a log-uniform amount in the 4 orders of magnitude below it.
fn sample_amount(rng: &mut SmallRng, limit: u64) -> u64 {
    let amount = match rng.random_range(0..100) {
        0 => limit,
        1 => limit + 1,
        2 => rng.random_range(limit + 1..=2 * limit + 1),
        _ => (limit as f64 * 1e-4_f64.powf(rng.random())) as u64,
    };
    amount.clamp(1, MAX_AMOUNT)
}

/// Returns the current date in UTC.
pub fn get_current_date() -> anyhow::Result<SettlementDate> {
    Ok(jiff::tz::Offset::UTC.to_datetime(jiff::Timestamp::now()).date().try_into()?)
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use curlew_operator::policy::synthetic::*;
    use curlew_rules::{Outcome, Payment};

    use super::*;

    const PAYMENT_COUNT: u64 = 5000;

    fn create_workload(member_count: usize, seed: u64, size_class: SizeClass) -> Workload {
        let (limits, keys) = (generate_limit_rows(member_count), generate_sanctions_keys());
        let policy = Policy::new(member_count, limits, keys, SizeClass::Two).unwrap();
        let members = MemberDirectory::new(generate_member_names(member_count)).unwrap();
        let options = WorkloadOptions {
            seed,
            id_prefix: "p".into(),
            settlement_date: SettlementDate(20_000),
            size_class,
            sender: None,
        };
        Workload::new(members, Arc::new(policy), options).unwrap()
    }

    fn generate_payments(workload: &Workload) -> Vec<Payment> {
        let records = (0..PAYMENT_COUNT).map(|index| workload.generate_payment(index));
        records.map(|record| record.to_payment(&workload.members).unwrap()).collect()
    }

    #[test]
    fn payments_have_the_requested_key_count() {
        for size_class in SizeClass::ALL {
            let payments = generate_payments(&create_workload(1, 0, size_class));
            let key_count = size_class.key_count();
            assert!(payments.iter().all(|payment| payment.screening_keys.len() == key_count));
            assert!(payments.iter().all(|payment| payment.screening_keys.candidates().is_empty()));
        }
    }

    #[test]
    fn payments_cover_limit_boundaries_listed_parties_and_every_decimal_count() {
        let workload = create_workload(40, 1, SizeClass::Two);
        let (mut excesses, mut decimal_counts) = (HashSet::new(), HashSet::new());
        let mut outcomes = HashSet::new();
        for payment in generate_payments(&workload) {
            let limits = workload.policy.get_transaction_limits(payment.member, payment.currency);
            let limit = limits.unwrap()[usize::from(payment.counterparty.0)];
            excesses.extend(payment.amount.checked_sub(limit));
            decimal_counts.extend(payment.currency.get_decimal_count());
            outcomes.insert(workload.policy.evaluate(&payment).unwrap());
        }
        assert!(excesses.contains(&0) && excesses.contains(&1));
        assert_eq!(decimal_counts, [0, 2, 3].into());
        assert!(
            outcomes.contains(&Outcome::WellFormed { counterparty_limit: true, sanctions: false })
        );
    }

    #[test]
    fn senders_are_skewed_and_predictable() {
        let workload = create_workload(40, 2, SizeClass::Two);
        let mut counts = [0; 40];
        for (payment, index) in generate_payments(&workload).iter().zip(0..) {
            assert_eq!(payment.member, workload.get_sender(index));
            assert_ne!(payment.member, payment.counterparty);
            counts[usize::from(payment.member.0)] += 1;
        }
        assert!(counts[39] > 0 && counts[0] > 20 * counts[39], "{counts:?}");
    }

    #[test]
    fn seed_determines_the_payments() {
        let [first, same, other] =
            [3, 3, 4].map(|seed| generate_payments(&create_workload(5, seed, SizeClass::Two)));
        assert!(first == same);
        assert!(first.iter().take(100).all(|payment| !other.contains(payment)));
    }
}
