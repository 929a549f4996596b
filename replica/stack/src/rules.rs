//! What a stack must have, and in which order. It is checked before the stack starts, since a
//! wrong one may seem to work until its first split, its first full disk or its first restore.

use crate::Tag;
use crate::change_log::CHANGE_LOGS;
use crate::state::PLAYER;

/// One thing that a layer or a service requires. Each names another, and gives a reason that
/// follows the word "since".
#[derive(Clone, Copy, Debug)]
pub enum Rule {
    /// The stack has the other.
    Needs(&'static str, &'static str),
    /// If the stack has the other layer, this one is nearer to the databases.
    Above(&'static str, &'static str),
    /// If the stack has the other layer, this one is nearer to the log.
    Below(&'static str, &'static str),
}

/// Every reason why a stack cannot start, each with what to do about it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this program's stack is wrong: {}", .0.join("; and "))]
pub struct WrongStack(pub Vec<String>);

/// In the order in which a running stack keeps them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Kind {
    Layer,
    Database,
    Service,
}

/// What is known of a layer, a database or a service before it is made.
pub(crate) struct Declared {
    pub name: &'static str,
    pub kind: Kind,
    pub rules: Vec<Rule>,
}

impl std::fmt::Display for Declared {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let kind = match self.kind {
            Kind::Layer => "layer",
            Kind::Database => "database",
            Kind::Service => "service",
        };
        write!(f, "the {kind} `{}`", self.name)
    }
}

/// `stack` has its layers bottom up.
pub(crate) fn problems(stack: &[&Declared]) -> Vec<String> {
    let mut problems = Vec::new();
    for (index, it) in stack.iter().enumerate() {
        problems.extend(clash(it, &stack[..index]));
        problems.extend(it.rules.iter().filter_map(|&rule| breach(rule, index, stack)));
    }
    problems
}

fn clash(it: &Declared, earlier: &[&Declared]) -> Option<String> {
    let tag = Tag::of(it.name);
    if [PLAYER, CHANGE_LOGS].contains(&tag) {
        return Some(format!("{it} has a tag that the stack uses itself, so rename it"));
    }
    let other = earlier.iter().find(|other| Tag::of(other.name) == tag)?;
    Some(match other.name == it.name {
        true => format!("the name `{}` is there twice, so remove or rename one", it.name),
        false => format!("{it} and {other} have the same tag, so rename the newer one"),
    })
}

fn breach(rule: Rule, index: usize, stack: &[&Declared]) -> Option<String> {
    let it = stack[index];
    let find = |name| stack.iter().position(|other| other.name == name);
    let layer = |name| find(name).filter(|&at| stack[at].kind == Kind::Layer);
    let misplaced = |side, other, why| {
        format!("{it} must be {side} `{other}`, since {why}, so move it with `Stack::layer_{side}`")
    };
    match rule {
        Rule::Needs(other, why) if find(other).is_none() => {
            Some(format!("{it} needs `{other}`, since {why}, so add that to the stack"))
        }
        Rule::Above(..) | Rule::Below(..) if it.kind != Kind::Layer => {
            Some(format!("{it} has no place in the order, so give it only `Rule::Needs`"))
        }
        Rule::Above(other, why) if layer(other)? > index => Some(misplaced("above", other, why)),
        Rule::Below(other, why) if layer(other)? < index => Some(misplaced("below", other, why)),
        _ => None,
    }
}
