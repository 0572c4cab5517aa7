//! The XML lists of OFAC, the EU and the UN.

use std::collections::{BTreeMap, HashSet};

use super::builder::ListBuilder;
use super::entry::Entry;
use super::{ListFormat, SanctionsList, xml_schema};
use crate::InputError;
use crate::source::Source;
use crate::xml::{Element, XmlReader};

pub(super) fn read_list(source: Source) -> Result<SanctionsList, InputError> {
    let mut reader = XmlReader::new(source);
    let root = reader.enter_element()?.ok_or_else(|| InputError::new("the XML has no element"))?;
    let format = match root.name.as_str() {
        "sdnList" => ListFormat::OfacXml,
        "export" => ListFormat::EuXml,
        "CONSOLIDATED_LIST" => ListFormat::UnXml,
        name => {
            let cause = "unrecognized list, expected the root element sdnList (OFAC), export (EU) \
                         or CONSOLIDATED_LIST (UN)";
            return Err(root.build_error(name, cause));
        }
    };
    let mut builder = ListBuilder::default();
    let mut stated_count = None;
    let known_names: HashSet<_> = xml_schema::list_elements(format).collect();
    let mut lines_by_unknown_name = BTreeMap::new();
    while let Some(element) = reader.enter_element()? {
        let convert_entry = match (format, element.name.as_str()) {
            (ListFormat::OfacXml, "sdnEntry") => convert_ofac_entry,
            (ListFormat::EuXml, "sanctionEntity") => convert_eu_entry,
            (ListFormat::UnXml, "INDIVIDUAL" | "ENTITY") => convert_un_entry,
            (ListFormat::OfacXml, "Record_Count") => {
                stated_count = Some(reader.read_content(element)?);
                continue;
            }
            (_, name) if known_names.contains(name) => continue,
            (_, name) => {
                // An unknown element that contains others may be an entry under a new name.
                lines_by_unknown_name.entry(name.to_owned()).or_insert(element.line);
                let element = reader.read_content(element)?;
                if element.children.is_empty() && !element.text().contains('<') {
                    continue;
                }
                let cause =
                    format!("is not an entry of the {format} list; its layout may have changed");
                return Err(element.build_error(&element.name, cause));
            }
        };
        let element = reader.read_content(element)?;
        element.visit_descendants(&mut |_, descendant| {
            if !known_names.contains(descendant.name.as_str()) {
                lines_by_unknown_name.entry(descendant.name.clone()).or_insert(descendant.line);
            }
        });
        let second_entry =
            element.build_second_reading().map(|it| Entry { is_alias: true, ..convert_entry(&it) });
        for entry in [convert_entry(&element)].into_iter().chain(second_entry) {
            builder.add_entry(entry).map_err(|error| error.with_line(element.line))?;
        }
    }
    if let Some(warning) = reader.get_encoding_warning() {
        builder.add_warning(warning);
    }
    for (name, line) in lines_by_unknown_name {
        builder.add_warning(format!(
            "line {line}: element {name} is unknown, so a name or identifier in it is not loaded"
        ));
    }
    let list = builder.finish(format)?;
    let entry_count = list.coverage().entry_count;
    match stated_count {
        Some(count) if count.text().parse() != Ok(entry_count) => {
            let cause = format!("is {}, but the file has {entry_count} entries", count.text());
            Err(count.build_error(&count.name, cause))
        }
        _ => Ok(list),
    }
}

fn convert_ofac_entry(element: &Element) -> Entry {
    let mut entry = Entry::new(element.get_text("uid"), element.get_text("sdnType"));
    let get_items = |list| element.get_children(list).flat_map(|list| &list.children);
    for name in [element].into_iter().chain(get_items("akaList")) {
        entry.add_name_parts(&[name.get_text("firstName")], name.get_text("lastName"));
    }
    for id in get_items("idList") {
        entry.add_labeled_identifier(id.get_text("idType"), id.get_text("idNumber"));
    }
    entry.add_labeled_identifier("call sign", element.get_text("vesselInfo/callSign"));
    entry.add_remarks(element.get_text("remarks"));
    entry
}

fn convert_eu_entry(element: &Element) -> Entry {
    let kind_name = element.find("subjectType").map_or("", |kind| kind.get_attribute("code"));
    let mut entry = Entry::new(element.get_attribute("logicalId"), kind_name);
    for alias in element.get_children("nameAlias") {
        entry.add_name(alias.get_attribute("wholeName"));
        entry.add_remarks(alias.get_attribute("function"));
        let given_names = ["firstName", "middleName"].map(|name| alias.get_attribute(name));
        // One part of a name would match unrelated people.
        if !given_names[0].is_empty() && !alias.get_attribute("lastName").is_empty() {
            entry.add_name_parts(&given_names, alias.get_attribute("lastName"));
        } else if alias.get_attribute("wholeName").is_empty() {
            entry.warnings.push("a nameAlias has no wholeName, and is not loaded".to_owned());
        }
    }
    for identification in element.get_children("identification") {
        let label = identification.get_attribute("identificationTypeDescription");
        entry.add_labeled_identifier(label, identification.get_attribute("number"));
        entry.add_identifier(identification.get_attribute("latinNumber"));
    }
    for contact in element
        .get_children("address")
        .chain([element])
        .flat_map(|it| it.get_children("contactInfo"))
    {
        entry.add_contacts(contact.get_attribute("value"));
    }
    element.visit_descendants(&mut |_, descendant| {
        if descendant.name == "remark" {
            entry.add_remarks(descendant.text());
        }
    });
    entry
}

fn convert_un_entry(element: &Element) -> Entry {
    let mut entry = Entry::new(element.get_text("REFERENCE_NUMBER"), &element.name);
    let parts = ["FIRST_NAME", "SECOND_NAME", "THIRD_NAME", "FOURTH_NAME"];
    let parts: Vec<&str> =
        parts.iter().map(|part| element.get_text(part)).filter(|part| !part.is_empty()).collect();
    if let Some((last_name, given_names)) = parts.split_last() {
        entry.add_guessed_name_parts(given_names, last_name);
    }
    element.visit_descendants(&mut |parent, descendant| match (
        parent.name.as_str(),
        descendant.name.as_str(),
    ) {
        (_, "ALIAS_NAME" | "NAME_ORIGINAL_SCRIPT") => {
            let names = descendant.text().split(';');
            names.for_each(|name| entry.add_name(name));
        }
        ("INDIVIDUAL_DOCUMENT", "NUMBER") => entry.add_identifier_cell(descendant.text()),
        (_, "COMMENTS1" | "NOTE") => entry.add_remarks(descendant.text()),
        _ => {}
    });
    entry
}
