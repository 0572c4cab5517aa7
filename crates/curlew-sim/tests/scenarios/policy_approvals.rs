//! Approvals of changes to different parts of the policy are independent.

use std::ops::Range;

use curlew_messages::FirmId;
use curlew_messages::block::PolicyId;
use curlew_messages::maintenance::Proposal;
use curlew_rules::{Currency, LimitRow, Policy, PolicyDifference, ScreeningKey, SizeClass};

use crate::ledger::Chain;

/// Selects the limits, the sanctions list, the exemptions and the minimum size class.
type Parts = [usize; 4];

fn create_policy([limit, list, exemption, size_class]: Parts) -> Policy {
    let (currency, transaction_limit) = (Currency(*b"EUR"), limit as u64);
    let row =
        LimitRow { member: None, counterparty: None, currency, transaction_limit, daily_limit: 9 };
    let create_keys = |index| [ScreeningKey::from_identifier(&format!("A{index}"))];
    let policy = Policy::new(3, [row], create_keys(list), SizeClass::ALL[size_class]).unwrap();
    policy.replace_exemptions(create_keys(exemption)).unwrap()
}

/// Returns whether `policy` is in force after `firms` have approved its changed parts at `height`.
fn approve_at_height(chain: &mut Chain, firms: Range<u8>, height: u64, policy: &Policy) -> bool {
    let version = chain.ledger.policy().map_or(1, |(policy, _)| policy.version + 1);
    let current = chain.ledger.policy().map(|(_, content)| Policy::decode(content).unwrap());
    let difference = PolicyDifference::compute(current.as_ref(), policy);
    let proposal =
        Proposal::Policy(difference.iter_parts().map(|(part, it)| (part, it.digest)).collect());
    let mut entries = chain.fixture.upload_policy(FirmId(firms.start), version, height, policy);
    entries.extend(chain.fixture.approve_proposal(firms.map(FirmId), height, &proposal));
    chain.execute_block(0, &entries).header.policy
        == Some(PolicyId { version, digest: policy.digest() })
}

fn approve_policy(chain: &mut Chain, firms: Range<u8>, policy: &Policy) -> bool {
    approve_at_height(chain, firms, chain.height, policy)
}

fn approve_parts(chain: &mut Chain, firms: Range<u8>, parts: Parts) -> bool {
    approve_policy(chain, firms, &create_policy(parts))
}

/// Returns a chain on which `parts` lacks 1 approval.
fn create_chain_with_pending(parts: Parts) -> Chain {
    let mut chain = Chain::new();
    assert!(approve_parts(&mut chain, 0..9, [0; 4]));
    assert!(!approve_parts(&mut chain, 0..8, parts));
    chain
}

#[test]
fn approvals_outlast_a_change_of_any_other_part() {
    for (pending, other) in (0..16).map(|it| (it / 4, it % 4)).filter(|(left, right)| left != right)
    {
        let change_parts =
            |indices: &[usize]| std::array::from_fn(|it| indices.contains(&it).into());
        let mut chain = create_chain_with_pending(change_parts(&[pending]));
        assert!(approve_parts(&mut chain, 0..9, change_parts(&[other])));
        assert!(
            !approve_parts(&mut chain, 8..9, change_parts(&[pending])),
            "it reverts part {other}"
        );
        assert!(
            !approve_parts(&mut chain, 7..8, change_parts(&[pending, other])),
            "a firm counts once"
        );
        assert!(
            approve_parts(&mut chain, 9..10, change_parts(&[pending, other])),
            "{pending}, {other}"
        );
    }
}

#[test]
fn change_of_the_same_part_voids_approvals_even_if_it_is_reverted() {
    let mut chain = create_chain_with_pending([0, 1, 0, 0]);
    assert!(approve_parts(&mut chain, 3..12, [0, 2, 0, 0]));
    assert!(approve_parts(&mut chain, 3..12, [0; 4]));
    assert!(!approve_parts(&mut chain, 3..11, [0, 1, 0, 0]));
}

#[test]
fn approval_of_several_parts_does_not_count_for_one_of_them() {
    let mut chain = create_chain_with_pending([1, 1, 0, 0]);
    assert!(!approve_parts(&mut chain, 8..12, [1, 0, 0, 0]));
    assert!(approve_parts(&mut chain, 8..9, [1, 1, 0, 0]));
}

#[test]
fn later_revision_replaces_an_approval_of_the_same_part_across_versions() {
    let mut chain = create_chain_with_pending([1, 0, 0, 0]);
    assert!(!approve_parts(&mut chain, 0..1, [2, 0, 0, 0]));
    assert!(approve_parts(&mut chain, 0..9, [0, 1, 0, 0]));
    approve_at_height(&mut chain, 0..1, 1, &create_policy([1, 1, 0, 0]));
    assert!(!approve_parts(&mut chain, 8..9, [1, 1, 0, 0]));
    assert!(approve_parts(&mut chain, 0..1, [1, 1, 0, 0]));
}

#[test]
fn approval_expires_a_week_after_its_version() {
    for (hour_count, expected) in [(160, true), (180, false)] {
        let mut chain = create_chain_with_pending([1, 0, 0, 0]);
        assert!(approve_parts(&mut chain, 0..9, [0, 1, 0, 0]));
        chain.advance_time(&vec![3_600_000; hour_count]);
        assert_eq!(approve_parts(&mut chain, 8..9, [1, 1, 0, 0]), expected);
    }
}

#[test]
fn last_approver_cannot_choose_an_old_encoding() {
    let policy = Policy::new(3, [], [], SizeClass::Two).unwrap();
    let mut old_encoding = policy.encode();
    old_encoding[0] = 1;
    old_encoding.truncate(old_encoding.len() - size_of::<u32>());
    let mut chain = Chain::new();
    assert!(!approve_policy(&mut chain, 0..8, &policy));
    assert!(!approve_policy(&mut chain, 8..9, &Policy::decode(&old_encoding).unwrap()));
    assert_eq!(chain.ledger.policy().unwrap().0.digest, policy.digest());
    let mut chain = Chain::new();
    approve_policy(&mut chain, 0..12, &Policy::decode(&old_encoding).unwrap());
    assert!(approve_policy(&mut chain, 8..9, &policy));
    assert_eq!(chain.ledger.policy().unwrap().0.version, 1);
}
