//! Usage: `name-variants QUERIES LIST...`, with the output of `write_queries.py` as `QUERIES`.
//!
//! Prints the matches of each kind of query, and the bytes of a payment's 7 shares, for variant keys
//! on neither side, on one side and on both. The queries that the product gets wrong go to stderr.

use std::collections::{BTreeMap, HashSet};
use std::error::Error;
use std::sync::Arc;
use std::time::Instant;

use curlew_crypto::Seat;
use curlew_formats::read_sanctions;
use curlew_proof::{CompiledPolicy, get_share_length};
use curlew_rules::{
    EntryKind, PartyKind, Policy, ScreeningKey, SizeClass, derive_party_keys, expand_listed_name,
};

type DeriveKeys = fn(&str) -> Vec<ScreeningKey>;

fn derive_exact_keys(name: &str) -> Vec<ScreeningKey> {
    ScreeningKey::derive_all(name, PartyKind::Name).to_vec()
}

fn derive_product_keys(name: &str) -> Vec<ScreeningKey> {
    derive_party_keys(name).to_vec()
}

fn derive_every_variant(name: &str) -> Vec<ScreeningKey> {
    let keys = [derive_product_keys(name), expand_listed_name(name, EntryKind::Unknown)].concat();
    HashSet::<_>::from_iter(keys).into_iter().collect()
}

/// Prints the mean bytes of a payment with 2 identifiers, and of one with 4 and 2 company names.
fn print_share_bytes(keys: &HashSet<ScreeningKey>, derive_keys: DeriveKeys, companies: &[&str]) {
    let policy = Policy::new(40, [], keys.iter().copied(), SizeClass::Two).expect("the keys fit");
    let policy = CompiledPolicy::new(Arc::new(policy));
    let count_bytes = |key_count| -> usize {
        let size_class = SizeClass::find_smallest(key_count).unwrap_or(SizeClass::LARGEST);
        Seat::ALL.iter().map(|&seat| get_share_length(&policy, size_class, seat)).sum()
    };
    let count_keys = |pair: &[&str]| 4 + derive_keys(pair[0]).len() + derive_keys(pair[1]).len();
    let total_bytes: usize = companies.chunks_exact(2).map(count_keys).map(count_bytes).sum();
    println!("  {} listed keys", keys.len());
    println!("  bytes by size class: {:?}", [2, 6, 8, 12, 24, 48].map(count_bytes));
    println!("  bytes with 2 company names: {}", total_bytes / (companies.len() / 2).max(1));
}

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let text = std::fs::read_to_string(arguments.next().ok_or("QUERIES is missing")?)?;
    let lists = arguments.map(read_sanctions).collect::<Result<Vec<_>, _>>()?;
    let mut queries = BTreeMap::<_, Vec<_>>::new();
    for (kind, name) in text.lines().filter_map(|line| line.split_once('\t')) {
        queries.entry(kind).or_default().push(name);
    }
    let all_keys: HashSet<_> = lists.iter().flat_map(|list| list.keys()).copied().collect();
    let names = queries["listed"].iter();
    let exact_keys = names.flat_map(|name| ScreeningKey::derive_for_listed_name(name)).collect();
    let designs: [(&str, &HashSet<_>, DeriveKeys); 4] = [
        ("neither side", &exact_keys, derive_exact_keys),
        ("list only", &all_keys, derive_exact_keys),
        ("payment only", &exact_keys, derive_every_variant),
        ("both sides", &all_keys, derive_product_keys),
    ];
    for (design, keys, derive_keys) in designs {
        println!("{design}");
        print_share_bytes(
            keys,
            derive_keys,
            queries.get("unrelated: company").map_or(&[], |names| names),
        );
        for (kind, names) in &queries {
            let start = Instant::now();
            let is_match = |name: &&str| derive_keys(name).iter().any(|key| keys.contains(key));
            let (matches, misses): (Vec<&str>, Vec<&str>) =
                names.iter().copied().partition(is_match);
            let percentage = 100.0 * matches.len() as f64 / names.len() as f64;
            let duration = start.elapsed() / names.len() as u32;
            println!(
                "  {kind:38} {:6} of {:6} {percentage:7.3}% {duration:?}",
                matches.len(),
                names.len()
            );
            if design == "both sides" {
                for name in if kind.starts_with("unrelated") { matches } else { misses } {
                    let entry = lists.iter().find_map(|list| list.find_entry(name));
                    eprintln!("{kind}\t{name}\t{}", entry.map_or("", |entry| &entry.name));
                }
            }
        }
    }
    Ok(())
}
