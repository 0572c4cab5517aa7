//! `curlew generate`.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use clap::Args;
use curlew_formats::PAYMENT_COLUMNS;
use curlew_rules::{
    DailyEvaluator, MAX_MEMBER_COUNT, MemberDirectory, MemberId, SettlementDate, SizeClass,
    StatementRecord,
};

use super::arguments::{parse_count, parse_size_class};
use super::payments::write_payment_row;
use super::statement::write_balances;
use crate::cluster::Topology;
use crate::output::{Format, RowWriter};
use crate::policy::synthetic::{LISTED_PARTY_COUNT, format_listed_party, generate_member_names};
use crate::policy::{PolicyUpdate, write_limit_rows};
use crate::progress;
use crate::workload::{Workload, WorkloadOptions, get_current_date};

#[derive(Args)]
pub struct GenerateArguments {
    /// The number of payments
    count: u64,
    /// The number of members
    #[arg(
        long,
        value_name = "COUNT",
        default_value_t = Topology::default().member_count,
        value_parser = parse_count(1, MAX_MEMBER_COUNT)
    )]
    members: usize,
    /// Determines the payments and their ids
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of parties that each payment names
    #[arg(long, value_name = "KEYS", default_value = "2", value_parser = parse_size_class())]
    screening_keys: SizeClass,
    /// The settlement date [default: today in UTC]
    #[arg(long, value_name = "YYYY-MM-DD")]
    date: Option<SettlementDate>,
    /// Also write the limits that the amounts are chosen around
    #[arg(long, value_name = "FILE")]
    write_limits: Option<PathBuf>,
    /// Also write the sanctions list that some parties are on
    #[arg(long, value_name = "FILE")]
    write_sanctions: Option<PathBuf>,
    /// Also write every member's balance statements, which open at 0 and agree with the payments
    #[arg(long, value_name = "FILE")]
    write_balances: Option<PathBuf>,
}

pub fn run_generate(arguments: &GenerateArguments, format: Format) -> anyhow::Result<()> {
    let members = MemberDirectory::new(generate_member_names(arguments.members))?;
    let policy = PolicyUpdate::default().apply_to_synthetic_policy(arguments.members)?;
    if let Some(path) = &arguments.write_limits {
        write_file(path, |file| {
            write_limit_rows(file, Format::Csv, policy.limit_rows(), &members)
        })?;
    }
    if let Some(path) = &arguments.write_sanctions {
        write_file(path, |file| {
            let mut parties = (0..LISTED_PARTY_COUNT).map(format_listed_party);
            parties.try_for_each(|party| writeln!(file, "{party}"))
        })?;
    }
    let options = WorkloadOptions {
        seed: arguments.seed,
        id_prefix: format!("s{}-", arguments.seed),
        settlement_date: arguments.date.map_or_else(get_current_date, Ok)?,
        size_class: arguments.screening_keys,
        sender: None,
    };
    let (date, currencies) = (options.settlement_date, policy.currencies().to_vec());
    let workload = Workload::new(members.clone(), Arc::new(policy), options)?;
    let mut evaluator = DailyEvaluator::default();
    let mut writer = RowWriter::open_stdout(format, &PAYMENT_COLUMNS)?;
    for index in progress::create_bar("generating", arguments.count).wrap_iter(0..arguments.count) {
        let record = workload.generate_payment(index);
        write_payment_row(&mut writer, &record, "", [false; 5])?;
        if arguments.write_balances.is_some() {
            evaluator.add_transaction(&record.to_payment(&members)?);
        }
    }
    if let Some(path) = &arguments.write_balances {
        let mut records = Vec::new();
        for (name, member) in members.names().iter().zip(0..=u8::MAX) {
            records.extend(currencies.iter().map(|&currency| {
                let closing = evaluator.compute_net_inflow(date, (MemberId(member), currency));
                StatementRecord::new(name, currency, date, [0, closing])
            }));
        }
        write_file(path, |file| write_balances(file, Format::Csv, &records))?;
    }
    Ok(writer.finish()?)
}

fn write_file(
    path: &Path,
    write_content: impl FnOnce(&mut BufWriter<File>) -> io::Result<()>,
) -> anyhow::Result<()> {
    let result = File::create(path).map(BufWriter::new).and_then(|mut file| {
        write_content(&mut file)?;
        file.flush()
    });
    result.with_context(|| format!("cannot write {}", path.display()))
}
