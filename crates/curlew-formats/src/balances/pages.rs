//! Checks that a file has every page that `MsgPgntn` and `StmtPgntn` announce.

use std::collections::HashSet;

use curlew_rules::{Currency, SettlementDate};

use super::BalanceRow;
use crate::InputError;
use crate::iso20022::get_required;
use crate::xml::Element;

/// What the end of one page shares with the start of the next.
#[derive(PartialEq, Eq, Hash)]
enum Link {
    /// The closing balance of the one is the opening balance of the other.
    Balance(Account, i128),
    /// Both repeat the balances of the whole statement.
    Statement(Account, SettlementDate, [i128; 2]),
    /// Both have one `MsgId` or `CreDtTm`, and the page break is between two accounts.
    Message(String),
}

type Account = (Option<String>, Currency);

/// The start or the end of a page at a page break.
struct PageEdge {
    /// The number of the page before the break.
    break_number: u32,
    is_page_end: bool,
    account: Account,
    links: Vec<Link>,
    error: InputError,
}

#[derive(Default)]
pub(super) struct PageChecker {
    edges: Vec<PageEdge>,
}

impl PageChecker {
    /// Adds the page that has `pagination` and runs from statement `first` to `last`. The page of a
    /// message has that message's `group_header`.
    pub(super) fn add_page(
        &mut self,
        pagination: &Element,
        [first, last]: [&BalanceRow; 2],
        group_header: Option<&Element>,
    ) -> Result<(), InputError> {
        let number: u32 = (get_required(pagination, "PgNb")?.text().parse())
            .map_err(|_| pagination.build_error("PgNb", "is not a whole number"))?;
        let is_last = match &*get_required(pagination, "LastPgInd")?.text().to_ascii_lowercase() {
            "true" | "1" | "yes" => true,
            "false" | "0" | "no" => false,
            _ => return Err(pagination.build_error("LastPgInd", "expected true or false")),
        };
        let edges = [(number > 1).then_some((false, first)), (!is_last).then_some((true, last))];
        for (is_page_end, row) in edges.into_iter().flatten() {
            let account = (row.account.clone(), row.currency);
            let mut links = vec![
                Link::Balance(account.clone(), row.balances[usize::from(is_page_end)]),
                Link::Statement(account.clone(), row.date, row.balances),
            ];
            let ids = group_header
                .iter()
                .flat_map(|it| ["MsgId", "CreDtTm"].map(|name| it.get_text(name)));
            links.extend(ids.filter(|id| !id.is_empty()).map(|id| Link::Message(id.to_owned())));
            let missing_page = if is_page_end { "next" } else { "previous" };
            let cause =
                format!("this is page {number}, and the file lacks the {missing_page} page");
            self.edges.push(PageEdge {
                break_number: number - u32::from(!is_page_end),
                is_page_end,
                account,
                links,
                error: pagination.build_error(&pagination.name, cause),
            });
        }
        Ok(())
    }

    /// Fails if a page break has a page on only one side.
    pub(super) fn check_completeness(&self) -> Result<(), InputError> {
        let (mut links, mut accounts) = (HashSet::new(), HashSet::new());
        for edge in &self.edges {
            let side = (edge.break_number, edge.is_page_end);
            links.extend(edge.links.iter().map(|link| (side, link)));
            accounts.insert((side, &edge.account));
        }
        let is_linked = |edge: &PageEdge| {
            let other_side = (edge.break_number, !edge.is_page_end);
            let is_within_account = accounts.contains(&(other_side, &edge.account));
            (edge.links.iter())
                .filter(|link| !(is_within_account && matches!(link, Link::Message(_))))
                .any(|link| links.contains(&(other_side, link)))
        };
        self.edges
            .iter()
            .find(|edge| !is_linked(edge))
            .map_or(Ok(()), |edge| Err(edge.error.clone()))
    }
}
