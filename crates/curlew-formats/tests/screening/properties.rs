//! Every generated party matches itself through every list format and payment format, whatever text is beside it.
//!
//! `CURLEW_SCREENING_CASE_COUNT` sets the number of cases. A failure names the seed of its batch.

use std::sync::atomic::{AtomicU64, Ordering};

use curlew_formats::{PaymentOptions, read_payments};
use curlew_rules::PaymentRecord;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use sha2::{Digest as _, Sha256};

use super::read_list;

const DEFAULT_CASE_COUNT: u64 = 20_000;

/// The cases that share one list and one payments file.
const BATCH_SIZE: u64 = 50;

const LETTERS: &str = "ABCDEFGHIJKLMNOPQRSTUVWXYZ";
const DIGITS: &str = "0123456789";
const ALPHANUMERICS: &str = "ABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789";

/// These start a BIC as often as any letters do, so that a BIC which starts like a label is frequent.
const LABELS: [&str; 8] = ["IMO", "IBAN", "INN", "BIC", "LEI", "NO", "TAX", "MMSI"];

/// The consonants and vowels of each script. No syllable of them is a title, a particle or a legal form.
const SCRIPTS: [(&str, &str); 4] =
    [("bdgkmpvz", "aeiou"), ("bčđłņșž", "åéíöú"), ("бгджзлпф", "аеиоу"), ("βγδλπσφ", "αεηιω")];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    Bic,
    /// An IBAN, an LEI or a wallet.
    Code,
    Number,
    Organization,
    Person,
}

#[derive(Debug)]
struct Party {
    kind: Kind,
    /// The family name of a person.
    value: String,
    given_name: String,
}

fn generate_text(rng: &mut SmallRng, alphabet: &str, length: usize) -> String {
    let characters = Vec::from_iter(alphabet.chars());
    (0..length).map(|_| characters.choose(rng).unwrap()).collect()
}

fn choose_text<'a>(rng: &mut SmallRng, texts: &[&'a str]) -> &'a str {
    texts.choose(rng).unwrap()
}

/// Returns the check digits of ISO 7064 MOD 97-10 that follow `code`.
fn compute_check_digits(code: &str) -> String {
    let values = code.chars().map(|character| character.to_digit(36).unwrap());
    let remainder = values.fold(0, |sum, it| (sum * if it < 10 { 10 } else { 100 } + it) % 97);
    format!("{:02}", 98 - remainder * 100 % 97)
}

fn generate_iban(rng: &mut SmallRng, country: &str, bank_code: &str, length: usize) -> String {
    let account = bank_code.to_owned() + &generate_text(rng, DIGITS, length - 4 - bank_code.len());
    format!("{country}{}{account}", compute_check_digits(&format!("{account}{country}")))
}

fn generate_bic(rng: &mut SmallRng) -> String {
    let label = if rng.random_ratio(1, 4) { choose_text(rng, &LABELS) } else { "" };
    let bank_code = label.to_owned() + &generate_text(rng, LETTERS, 4 - label.len());
    let country = choose_text(rng, &["NL", "NL", "GB", "RU", "DE", "IR", "CY", "AE", "KP"]);
    let location = generate_text(rng, "ABEMPRUXZ23", 1) + &generate_text(rng, "AEHLMPXY23", 1);
    let branch = generate_text(rng, ALPHANUMERICS, 3);
    format!("{bank_code}{country}{location}{}", choose_text(rng, &["", "", "XXX", &branch]))
}

fn generate_code(rng: &mut SmallRng) -> String {
    match rng.random_range(0..6) {
        0 => generate_iban(rng, "DE", "", 22),
        1 => {
            let bank_code = generate_text(rng, LETTERS, 4);
            generate_iban(rng, "GB", &bank_code, 22)
        }
        2 => {
            let code = generate_text(rng, DIGITS, 4) + "00" + &generate_text(rng, LETTERS, 2);
            let code = code + &generate_text(rng, ALPHANUMERICS, 10);
            format!("{code}{}", compute_check_digits(&code))
        }
        3 => format!("0x{}", generate_text(rng, "0123456789abcdef", 40)),
        4 => {
            let data =
                [&[*[0x05, 0x41].choose(rng).unwrap()], &rng.random::<[u8; 20]>()[..]].concat();
            let checksum = Sha256::digest(Sha256::digest(&data));
            bs58::encode([&data, &checksum[..4]].concat()).into_string()
        }
        _ => bech32::segwit::encode_v0(bech32::hrp::BC, &rng.random::<[u8; 20]>()).unwrap(),
    }
}

fn generate_word(rng: &mut SmallRng, (consonants, vowels): (&str, &str)) -> String {
    let mut word = generate_text(rng, consonants, 1).to_uppercase();
    for _ in 0..rng.random_range(3..6) {
        word += &(generate_text(rng, vowels, 1) + &generate_text(rng, consonants, 1));
    }
    word
}

fn generate_party(rng: &mut SmallRng) -> Party {
    let kinds = [Kind::Bic, Kind::Code, Kind::Code, Kind::Number, Kind::Organization, Kind::Person];
    let (kind, script) = (*kinds.choose(rng).unwrap(), *SCRIPTS.choose(rng).unwrap());
    let mut given_name = String::new();
    let value = match kind {
        Kind::Bic => generate_bic(rng),
        Kind::Code => generate_code(rng),
        Kind::Number => {
            // A round number in prose is an amount.
            let length = rng.random_range(5..14);
            [1, length, 1]
                .map(|it| generate_text(rng, &DIGITS[usize::from(it == 1)..], it))
                .concat()
        }
        Kind::Organization => {
            let [first, second] = [(); 2].map(|()| generate_word(rng, script));
            match rng.random_range(0..3) {
                0 => first,
                1 => format!("{first} {}", choose_text(rng, &["Ltd", "JSC", "GmbH"])),
                _ => format!("{first} {second} Trading"),
            }
        }
        Kind::Person if rng.random_ratio(1, 4) => {
            let mut generate_name = || {
                let length = rng.random_range(1..3);
                String::from_iter((0..length).map(|_| rng.random_range('一'..'龥')))
            };
            given_name = generate_name();
            generate_name()
        }
        Kind::Person => {
            given_name = generate_word(rng, script);
            generate_word(rng, script)
        }
    };
    Party { kind, value, given_name }
}

/// Returns the identifier of `party` among other text, as a list's cell or remark has it.
fn format_cell(rng: &mut SmallRng, party: &Party) -> String {
    let label = match party.kind {
        Kind::Bic => choose_text(rng, &["SWIFT", "SWIFT/BIC", "BIC", "Swift code", "SWIFT (BIC)"]),
        _ => choose_text(rng, &["INN", "Account", "crypto addresses", "Номер", "Kennung"]),
    };
    let separator = choose_text(rng, &[" ", ": ", ":", " - ", " – ", " — ", "=", " #", "\u{a0}"]);
    let prefix = choose_text(rng, &["", "Moscow. ", "OKPO: 99881234", "(1) "]);
    let suffix =
        choose_text(rng, &["", ".", "; other", " (main)", "OGRN: 1027700654321", ", Minsk"]);
    format!("{prefix}{label}{separator}{}{suffix}", party.value)
}

/// Returns a list of `parties` in one of the formats.
fn format_list(rng: &mut SmallRng, parties: &[Party]) -> String {
    let format_index = rng.random_range(0..8);
    let mut format_entry = |(index, party): (usize, &Party)| {
        let Party { kind, value, given_name } = party;
        let is_name = matches!(kind, Kind::Organization | Kind::Person);
        let (name, identifier) = if is_name { (&**value, "") } else { ("Filler Entry", &**value) };
        let cell = if is_name { String::new() } else { format_cell(rng, party) };
        let (identifier, remark) = match rng.random_range(0..3) {
            0 => (identifier, ""),
            1 => (&*cell, ""),
            _ => ("", &*cell),
        };
        let [type_name, ofac_type] = match kind {
            Kind::Person => ["person", "individual"],
            _ => ["organization", "entity"],
        };
        let whole_name = format!("{name} {given_name}");
        match format_index {
            0 if *kind == Kind::Person => format!("{value}, {given_name}\n"),
            0 if *kind == Kind::Organization => format!("Organization: {value}\n"),
            0 => format!("{}{value}\n", if *kind == Kind::Bic { "BIC: " } else { "" }),
            1 if *kind == Kind::Person => format!("person,,{value},{given_name},\n"),
            1 => format!("organization,{name},,,\"{identifier}{remark}\"\n"),
            2 => format!(
                "<sdnEntry><uid>{index}</uid><sdnType>{ofac_type}</sdnType><lastName>{name}</lastName>\
                 <firstName>{given_name}</firstName><remarks>{remark}</remarks><idList><id><idType>Other</idType>\
                 <idNumber>{identifier}</idNumber></id></idList></sdnEntry>"
            ),
            3 => format!(
                "<sanctionEntity logicalId='{index}'><subjectType code='{type_name}'/><remark>{remark}</remark>\
                 <nameAlias wholeName='{whole_name}'/><identification number='{identifier}'/></sanctionEntity>"
            ),
            4 => {
                let element = if *kind == Kind::Person { "INDIVIDUAL" } else { "ENTITY" };
                format!(
                    "<{element}><REFERENCE_NUMBER>{index}</REFERENCE_NUMBER><FIRST_NAME>{given_name}</FIRST_NAME>\
                     <SECOND_NAME>{name}</SECOND_NAME><COMMENTS1>{remark}</COMMENTS1><INDIVIDUAL_DOCUMENT>\
                     <NUMBER>{identifier}</NUMBER></INDIVIDUAL_DOCUMENT></{element}>"
                )
            }
            5 => format!("{index},{name},{given_name},{ofac_type},\"{remark}\",\"{identifier}\"\n"),
            6 => format!("{index},{type_name},{whole_name},,\"{identifier}{remark}\"\n"),
            _ => {
                let name = if *kind == Kind::Person {
                    format!("{name}, {given_name}")
                } else {
                    name.into()
                };
                let type_name = if *kind == Kind::Person { ofac_type } else { "-0-" };
                format!("{index},\"{name}\",{type_name},{}\"{cell}\"\n", "-0-,".repeat(8))
            }
        }
    };
    let entries = String::from_iter(parties.iter().enumerate().map(&mut format_entry));
    match format_index {
        0 => entries,
        1 => format!("type,name,family_name,given_names,identifier\n{entries}"),
        2 => format!("<sdnList>{entries}</sdnList>"),
        3 => format!("<export>{entries}</export>"),
        4 => format!("<CONSOLIDATED_LIST>{entries}</CONSOLIDATED_LIST>"),
        5 => format!(
            "Unique ID,Name 6,Name 1,Designation Type,Other Information,Passport Number\n{entries}"
        ),
        6 => format!("id,schema,name,aliases,identifiers\n{entries}"),
        _ => format!("{entries}\x1a"),
    }
}

/// Returns a payment's value that names `party`, with text beyond a separator or a letter beside an identifier.
fn format_value(rng: &mut SmallRng, Party { kind, value, given_name }: &Party) -> String {
    let text = match kind {
        Kind::Person => match rng.random_range(0..3) {
            0 => format!("{given_name} {value}"),
            1 => format!("{value} {given_name}"),
            _ => format!("{value}, {given_name}"),
        },
        Kind::Bic if &value[4..6] == "NL" && rng.random() => {
            generate_iban(rng, "NL", &value[..4], 18)
        }
        _ => value.clone(),
    };
    let mut separators =
        vec!["; ", ";", " | ", "\n", " c/o ", ",c/o ", " - ", " – ", " / ", ": ", ", "];
    if !matches!(kind, Kind::Organization | Kind::Person) {
        separators.extend(["", " ", "/", ".", "-", "#"]);
    }
    let [prefix, suffix] = [(); 2].map(|()| {
        let other_text =
            choose_text(rng, &["Jane Roe", "Paris", "Beta Trading Ltd", "EUR", "Счёт"]);
        rng.random::<bool>().then_some((other_text, choose_text(rng, &separators)))
    });
    let prefix = prefix.map_or(String::new(), |(other_text, it)| format!("{other_text}{it}"));
    let suffix = suffix.map_or(String::new(), |(other_text, it)| format!("{it}{other_text}"));
    format!("{prefix}{text}{suffix}")
}

/// Returns one payment for each of `values`, which all have it in the same field of the same format.
fn read_records(rng: &mut SmallRng, values: &[String]) -> (&'static str, Vec<PaymentRecord>) {
    let fields = [
        "creditor_name",
        "creditor_agent",
        "address_lines",
        "<Nm>VALUE</Nm>",
        "<Nm>Kim Poe</Nm><PstlAdr><AdrLine>VALUE</AdrLine><AdrLine>1 Quay Street</AdrLine></PstlAdr>",
        "<Nm>Kim Poe</Nm><Id><OrgId><Othr><Id>VALUE</Id></Othr></OrgId></Id>",
    ];
    let field = choose_text(rng, &fields);
    let rows = values.iter().enumerate();
    let file = if field.starts_with('<') {
        let transactions = String::from_iter(rows.map(|(index, value)| {
            format!(
                "<CdtTrfTxInf><PmtId><EndToEndId>E{index}</EndToEndId></PmtId><IntrBkSttlmAmt Ccy='EUR'>1</IntrBkSttlmAmt>\
                 <IntrBkSttlmDt>2027-01-08</IntrBkSttlmDt><Dbtr><Nm>Al Poe</Nm></Dbtr>\
                 <DbtrAgt><FinInstnId><BICFI>ALFASE22</BICFI></FinInstnId></DbtrAgt>\
                 <CdtrAgt><FinInstnId><BICFI>BETASE22</BICFI></FinInstnId></CdtrAgt><Cdtr>{}</Cdtr></CdtTrfTxInf>",
                field.replace("VALUE", value)
            )
        }));
        format!(
            "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08'><FIToFICstmrCdtTrf><GrpHdr>\
             <MsgId>M1</MsgId><NbOfTxs>{}</NbOfTxs></GrpHdr>{transactions}</FIToFICstmrCdtTrf></Document>",
            values.len()
        )
    } else {
        let rows = rows
            .map(|(index, value)| format!("p{index},m01,m02,1,EUR,2027-01-08,D0,C0,\"{value}\"\n"));
        format!("{},creditor,{field}\n{}", super::CSV_HEADER, String::from_iter(rows))
    };
    let payments = read_payments(file.as_bytes(), PaymentOptions::default()).unwrap();
    (field, payments.map(|payment| payment.unwrap().1).collect())
}

/// Returns a description of each case of the batch `seed` that passes.
fn list_false_passes(seed: u64) -> Vec<String> {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let parties = Vec::from_iter((0..BATCH_SIZE).map(|_| generate_party(rng)));
    let list_text = format_list(rng, &parties);
    let list = read_list(&list_text).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
    let values = Vec::from_iter(parties.iter().map(|party| format_value(rng, party)));
    let (field, records) = read_records(rng, &values);
    assert_eq!(records.len(), parties.len(), "seed {seed}");
    let mut false_passes = Vec::new();
    for ((party, value), record) in parties.iter().zip(&values).zip(records) {
        let keys = record.validate().unwrap().screening_keys;
        let mut keys = keys.iter().chain(keys.candidates());
        if !keys.any(|key| list.keys().binary_search(key).is_ok())
            || list.find_entry(value).is_none()
        {
            let offset = list_text.find(&party.value).unwrap();
            let start = list_text.floor_char_boundary(offset.saturating_sub(30));
            let entry =
                &list_text[start..list_text.ceil_char_boundary(offset + party.value.len() + 20)];
            false_passes.push(format!("seed {seed}: {value:?} in {field} passes {entry:?}"));
        }
    }
    false_passes
}

#[test]
fn generated_party_matches_itself_in_every_format_and_context() {
    let case_count = std::env::var("CURLEW_SCREENING_CASE_COUNT");
    let batch_count = case_count.map_or(DEFAULT_CASE_COUNT, |it| it.parse().unwrap()) / BATCH_SIZE;
    let next_seed = AtomicU64::new(0);
    let run_batches = || {
        let seeds = std::iter::repeat_with(|| next_seed.fetch_add(1, Ordering::Relaxed));
        Vec::from_iter(seeds.take_while(|&seed| seed < batch_count).flat_map(list_false_passes))
    };
    let false_passes = std::thread::scope(|scope| {
        let thread_count = std::thread::available_parallelism().map_or(1, |it| it.get().min(8));
        let threads = Vec::from_iter((0..thread_count).map(|_| scope.spawn(run_batches)));
        Vec::from_iter(threads.into_iter().flat_map(|thread| thread.join().unwrap()))
    });
    let examples = &false_passes[..false_passes.len().min(40)];
    assert!(false_passes.is_empty(), "{} cases pass:\n{}", false_passes.len(), examples.join("\n"));
}
