//! Pins the timeouts and limits that the ledger's results depend on. Recordings reach only some of them, and a
//! release with another value would execute the blocks of a released version differently.

use std::collections::BTreeSet;
use std::path::Path;

use curlew_messages::ProtocolVersion::{V2, V3, V4};
use walkdir::{DirEntry, WalkDir};

/// The modules of this crate whose constants affect no result and no snapshot.
const LOCAL_MODULES: [&str; 4] = ["server", "witness", "load", "parallel"];

/// Returns the code of the crate `name`, without its comments, tests and `excluded_modules`.
fn read_code(name: &str, excluded_modules: &[&str]) -> String {
    let is_included = |entry: &DirEntry| {
        let module = entry.path().file_stem().unwrap().to_str().unwrap();
        !module.ends_with("tests") && (entry.depth() != 1 || !excluded_modules.contains(&module))
    };
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).with_file_name(name).join("src");
    let entries = WalkDir::new(directory).into_iter().filter_entry(is_included).map(Result::unwrap);
    let mut code = String::new();
    for entry in entries.filter(|entry| entry.file_type().is_file()) {
        let text = std::fs::read_to_string(entry.path()).unwrap();
        let lines = text.lines().take_while(|line| !line.ends_with("mod tests {"));
        code.extend(lines.flat_map(|line| [line.split("//").next().unwrap(), "\n"]));
    }
    code
}

/// Returns the name and the value of each constant in `code`, except for strings.
fn list_constants(code: &str) -> impl Iterator<Item = (&str, String)> {
    code.split("const ").skip(1).filter_map(|item| {
        let (name, rest) = item.split_once(": ")?;
        let value = rest[rest.lines().next()?.find(" =")? + 2..].split_once(";\n")?.0;
        let is_name = name.starts_with(char::is_uppercase) && name == name.to_uppercase();
        (is_name && !rest.starts_with("&str"))
            .then(|| (name, Vec::from_iter(value.split_whitespace()).join(" ")))
    })
}

/// Returns a line for each row of the table, with its values under versions 2 to 4.
fn list_table_rows() -> Vec<String> {
    let [v2, v3, v4] = [V2, V3, V4].map(|version| format!("{:#?}", version.config()));
    let rows = v2.lines().zip(v3.lines()).zip(v4.lines()).filter_map(|((v2, v3), v4)| {
        let [v2, v3, v4] = [v2, v3, v4].map(|it| it.trim_matches([' ', ',']).split_once(": "));
        Some(format!("{} = {}, {}, {}", v2?.0, v2?.1, v3?.1, v4?.1))
    });
    rows.collect()
}

#[test]
fn released_versions_keep_their_timeouts_and_limits() {
    let code = read_code("curlew-ledger", &LOCAL_MODULES);
    let words = BTreeSet::from_iter(code.split(|it: char| !it.is_alphanumeric() && it != '_'));
    let shared_code = ["curlew-messages", "curlew-rules", "curlew-timers"]
        .map(|name| read_code(name, &[]))
        .concat();
    let shared =
        list_constants(&shared_code).filter(|(name, _)| name.contains('_') && words.contains(name));
    let constants = list_constants(&code).chain(shared);
    let mut unpinned = list_table_rows();
    unpinned.extend(constants.map(|(name, value)| format!("{name} = {value}")));
    unpinned.sort();

    // Several modules have equal constants, so each line counts once.
    let mut missing = Vec::from_iter(include_str!("constants.txt").lines());
    missing.retain(|line| {
        unpinned.iter().position(|it| it == line).map(|index| unpinned.remove(index)).is_none()
    });
    assert!(
        missing.is_empty() && unpinned.is_empty(),
        "a released value never changes; to change it from a later version on, make it a row of \
         `ProtocolConfig`. Add new and renamed items to tests/constants.txt.\n\
         only in that file:\n{}\nonly in the code:\n{}",
        missing.join("\n"),
        unpinned.join("\n"),
    );
}
