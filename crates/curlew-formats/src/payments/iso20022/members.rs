//! Finds the sending and the receiving member of a transaction.

use std::collections::HashMap;

use curlew_rules::PartyKind;

use crate::identifier::{get_institution_bic, is_aba_routing_number};
use crate::iso20022::collect_texts;
use crate::member_codes::normalize_code;
use crate::xml::Element;
use crate::{InputError, MemberCodes};

pub(super) struct MemberResolver {
    member_codes: Option<MemberCodes>,
    /// The clearing system in which each code of the directory was first used, or `None` if the code may
    /// belong to another one.
    systems_by_code: HashMap<String, Option<String>>,
}

impl MemberResolver {
    pub(super) fn new(member_codes: Option<MemberCodes>) -> Self {
        Self { member_codes, systems_by_code: HashMap::new() }
    }

    /// Returns the member of the first institution among `roles` that the directory has. Without a
    /// directory, the first institution's code is the member's name.
    pub(super) fn resolve_member(
        &mut self,
        header: &Element,
        transaction: &Element,
        roles: [&str; 3],
    ) -> Result<String, InputError> {
        for institution in iter_institutions(header, transaction, roles) {
            if let Some(member) = self.find_member(institution)? {
                return Ok(member);
            }
        }
        let cause = match self.member_codes {
            Some(_) => "none has a code that is in the member directory",
            None => "none is an institution with a code",
        };
        Err(transaction.build_error(&roles.join(", "), cause))
    }

    /// Returns `member`, and the other members among `roles`. Releases up to 0.2.0 selected one of those
    /// if the directory had the first institution's code in another spelling.
    pub(super) fn list_former_members(
        &self,
        header: &Element,
        transaction: &Element,
        roles: [&str; 3],
        member: &str,
    ) -> Vec<String> {
        let codes = iter_institutions(header, transaction, roles)
            .flat_map(|institution| collect_texts(Some(institution), PartyKind::Identifier));
        let mut members = vec![member.to_owned()];
        for other in codes.filter_map(|code| self.member_codes.as_ref()?.get_member(code)) {
            if members.len() < roles.len()
                && !members.iter().any(|it| it.eq_ignore_ascii_case(other))
            {
                members.push(other.to_owned());
            }
        }
        members
    }

    fn find_member(&mut self, institution: &Element) -> Result<Option<String>, InputError> {
        let codes = collect_texts(Some(institution), PartyKind::Identifier);
        let Some(directory) = &self.member_codes else {
            return Ok(codes.first().map(|code| get_institution_bic(code).unwrap_or(code).into()));
        };
        for code in codes {
            let system = match code == institution.get_text("ClrSysMmbId/MmbId") {
                true => institution.get_text("ClrSysMmbId/ClrSysId/Cd"),
                false => "",
            };
            if let Some(member) = directory.get_member(&format!("{system}{code}")) {
                return Ok(Some(member.to_owned()));
            }
            let Some(member) = directory.get_member(code) else { continue };
            // The code of a clearing system starts with its country.
            let is_member_system = || match system.get(..2).unwrap_or_default() {
                "US" => true,
                country => {
                    !is_aba_routing_number(code) && directory.has_only_country(member, country)
                }
            };
            let expected_system = (self.systems_by_code.entry(normalize_code(code)))
                .or_insert_with(|| is_member_system().then(|| system.into()));
            if expected_system.as_deref() != Some(system) {
                let cause = "is ambiguous: the member directory may have this number for another \
                    clearing system; write it there after its ClrSysId, as in USABA011000099";
                return Err(institution.build_error("ClrSysMmbId/MmbId", cause));
            }
            return Ok(Some(member.to_owned()));
        }
        Ok(None)
    }
}

fn iter_institutions<'a>(
    header: &'a Element,
    transaction: &'a Element,
    roles: [&str; 3],
) -> impl Iterator<Item = &'a Element> {
    roles
        .into_iter()
        .filter_map(|role| transaction.find(role).or(header.find(role))?.find("FinInstnId"))
}
