//! Decides who hears of which changes, for many changes at once.
//!
//! Each watch that fires gets one list of notices, which its holders share. So the work under the
//! hub's lock grows with the changes plus the watches, and not with their product. A connection
//! reads its lists later, in its own client's time.

use std::sync::Arc;

use foldhash::HashMap;

use super::watches::{Mode, Watch, Watches};
use crate::frontend::mailbox::{NoticeList, Numbered};
use crate::machine::Notice;
use crate::model::{Change, ConnectionEpoch, path};

#[derive(Default)]
pub(super) struct FanOut<'a> {
    fired: Vec<Fired>,
    /// The place in `fired` of each lasting watch.
    places: HashMap<(Mode, &'a str), usize>,
}

struct Fired {
    watch: Watch,
    /// The path and a slash, so that whatever is below it sorts straight after it.
    prefix: String,
    holders: Vec<ConnectionEpoch>,
    notices: Vec<Numbered>,
}

/// What one connection gets.
pub(super) struct Hearer<'a> {
    pub lists: Vec<Arc<NoticeList>>,
    pub used_up: Vec<&'a Watch>,
}

/// A hearer's watches, by their places in `fired`.
#[derive(Default)]
struct Places {
    heard: Vec<usize>,
    used_up: Vec<usize>,
    /// The end of those below its latest recursive watch.
    covered_until: usize,
}

impl<'a> FanOut<'a> {
    pub fn add(&mut self, watches: &mut Watches, number: u64, notice: &'a Arc<Notice>) {
        let modes = match notice.change {
            Change::Created | Change::Data => Mode::OF_DATA,
            Change::Children => Mode::OF_CHILDREN,
            Change::Deleted => Mode::ALL,
        };
        for &mode in modes {
            let paths = match mode {
                _ if !watches.has_any(mode) => continue,
                Mode::Recursive => usize::MAX,
                _ => 1,
            };
            for path in path::lineage(&notice.path).take(paths) {
                if let Some(place) = self.place_of(watches, mode, path) {
                    self.fired[place].notices.push((number, notice.clone()));
                }
            }
        }
    }

    fn place_of(&mut self, watches: &mut Watches, mode: Mode, path: &'a str) -> Option<usize> {
        if let Some(&place) = self.places.get(&(mode, path)) {
            return Some(place);
        }
        let ((watch, holders), place) = (watches.fire(mode, path)?, self.fired.len());
        self.fired.push(Fired {
            watch,
            prefix: path::join(path, ""),
            holders,
            notices: Vec::new(),
        });
        if !mode.fires_once() {
            self.places.insert((mode, path), place);
        }
        Some(place)
    }

    /// Calls `tell` once for each hearer. It is spared the lists that a recursive watch of its own
    /// includes, so nesting its watches does not multiply what it is sent and charged for.
    pub fn deal(self, mut tell: impl FnMut(ConnectionEpoch, Hearer)) {
        let mut fired = self.fired;
        let is_plain = |it: &Fired| it.watch.0 != Mode::Recursive;
        fired.sort_by(|a, b| (&a.prefix, is_plain(a)).cmp(&(&b.prefix, is_plain(b))));
        let (mut hearers, mut lists) = (HashMap::<ConnectionEpoch, Places>::default(), Vec::new());
        for place in 0..fired.len() {
            let notices = std::mem::take(&mut fired[place].notices);
            let Fired { watch: (mode, _), ref prefix, ref holders, .. } = fired[place];
            let end = place + fired[place..].partition_point(|it| it.prefix.starts_with(prefix));
            let mut readers = 0;
            for &holder in holders {
                let places = hearers.entry(holder).or_default();
                places.used_up.extend(mode.fires_once().then_some(place));
                if place >= places.covered_until || Mode::OF_CHILDREN.contains(&mode) {
                    places.heard.push(place);
                    readers += 1;
                    if mode == Mode::Recursive {
                        places.covered_until = end;
                    }
                }
            }
            lists.push((readers > 0).then(|| NoticeList::new(notices, readers)));
        }
        // A simulation must replay exactly, and a hash table's order does not.
        let mut hearers = Vec::from_iter(hearers);
        hearers.sort_unstable_by_key(|(epoch, _)| *epoch);
        for (epoch, Places { heard, used_up, .. }) in hearers {
            let lists = heard.into_iter().filter_map(|place| lists[place].clone()).collect();
            let used_up = used_up.into_iter().map(|place| &fired[place].watch).collect();
            tell(epoch, Hearer { lists, used_up });
        }
    }
}
