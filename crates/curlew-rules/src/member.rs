//! Member indices and names.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

/// The most members that a network can have, removed ones included.
pub const MAX_MEMBER_COUNT: usize = 256;

/// The index of a member in the membership.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MemberId(pub u8);

/// The names do not form a directory.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DirectoryError {
    /// There are no names, or too many.
    #[error("member count is {0}, expected 1..={MAX_MEMBER_COUNT}")]
    MemberCount(usize),
    /// A name could not be written in a file.
    #[error("member name {0:?} is empty, is `*` or has surrounding spaces")]
    InvalidName(String),
    /// Two names are equal apart from case.
    #[error("member name {0:?} occurs twice")]
    DuplicateName(String),
}

/// Maps member names to [`MemberId`]s and back.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MemberDirectory {
    names: Vec<String>,
    ids_by_name: Vec<MemberId>,
}

impl MemberDirectory {
    /// Gives each of `names` its index as its id.
    pub fn new(names: impl IntoIterator<Item = impl AsRef<str>>) -> Result<Self, DirectoryError> {
        let names: Vec<String> = names.into_iter().map(|name| name.as_ref().to_owned()).collect();
        if !(1..=MAX_MEMBER_COUNT).contains(&names.len()) {
            return Err(DirectoryError::MemberCount(names.len()));
        }
        let mut directory = Self { names: Vec::new(), ids_by_name: Vec::new() };
        for (name, index) in names.into_iter().zip(0..=u8::MAX) {
            if name.is_empty() || name == "*" || name != name.trim() {
                return Err(DirectoryError::InvalidName(name));
            }
            let Err(rank) = directory.search_name(&name) else {
                return Err(DirectoryError::DuplicateName(name));
            };
            directory.ids_by_name.insert(rank, MemberId(index));
            directory.names.push(name);
        }
        Ok(directory)
    }

    /// Returns the id of the member called `name`, ignoring ASCII case and surrounding spaces.
    pub fn get_id(&self, name: &str) -> Option<MemberId> {
        self.search_name(name.trim()).ok().map(|rank| self.ids_by_name[rank])
    }

    /// Returns the name of `member`.
    pub fn get_name(&self, member: MemberId) -> Option<&str> {
        self.names.get(usize::from(member.0)).map(String::as_str)
    }

    /// The names, indexed by id.
    pub fn names(&self) -> &[String] {
        &self.names
    }

    /// The number of members.
    pub fn member_count(&self) -> usize {
        self.names.len()
    }

    fn search_name(&self, name: &str) -> Result<usize, usize> {
        self.ids_by_name
            .binary_search_by(|id| compare_ignoring_case(&self.names[usize::from(id.0)], name))
    }
}

fn compare_ignoring_case(left: &str, right: &str) -> Ordering {
    let to_lowercase = |byte: u8| byte.to_ascii_lowercase();
    left.bytes().map(to_lowercase).cmp(right.bytes().map(to_lowercase))
}
