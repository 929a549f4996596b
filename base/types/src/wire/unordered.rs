//! Hash maps and sets whose order is random. Their items are written in the order of their bytes, so that equal
//! values are equal bytes. Every other collection keeps its own order, which is stored and may mean something.
//!
//! Serde says nothing of order, so only a collection's type can tell.

use std::any::type_name;

/// `T` is what a collection gives to serde: a reference to itself. For any other type, this compiles to `false`.
#[inline(always)]
pub(super) fn has_random_order<T>() -> bool {
    let name = type_name::<T>();
    (name.starts_with("&std::collections::hash::") || name.starts_with("&hashbrown::"))
        && has_random_hasher(name)
}

/// A type's name leaves out the default hasher, which is random.
fn has_random_hasher(name: &str) -> bool {
    let Some((collection, arguments)) = name.split_once('<') else { return false };
    let (mut depth, mut count) = (0, 1);
    for character in arguments.chars() {
        match character {
            '<' | '(' | '[' => depth += 1,
            '>' | ')' | ']' => depth -= 1,
            ',' if depth == 0 => count += 1,
            _ => {}
        }
    }
    let count_without_hasher = if collection.ends_with("Map") { 2 } else { 1 };
    count == count_without_hasher || name.ends_with("::RandomState>")
}
