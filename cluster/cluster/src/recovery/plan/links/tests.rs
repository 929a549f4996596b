use stratum_loglets::storage::Summary;
use stratum_loglets::{Holding, native};

use super::*;
use crate::recovery::survey::Disk;

const LOG: LogId = LogId(1);

fn founded() -> Chain {
    Chain::new(native::founding(vec![NodeId(1)], NodeId(1)), Salt::from_random(1))
}

fn sealed(chain: &Chain, end: u64, salt: u64) -> Chain {
    chain.extended(Offset(end), chain.live().config.clone(), "", Salt::from_random(salt))
}

/// One node for each chain, which has only the header of its live segment.
fn survey_of(chains: &[&Chain]) -> Survey {
    let disk = |chain: &&Chain| {
        let summary =
            Summary { tail: Offset(3), committed: Offset(2), sealed: false, trimmed: Offset::ZERO };
        let holdings = vec![Holding { header: chain.live().clone(), summary, held: Vec::new() }];
        Disk {
            logs: [(LOG, LogFiles { holdings, ..LogFiles::default() })].into(),
            ..Disk::default()
        }
    };
    (1..).map(NodeId).zip(chains.iter().map(disk)).collect()
}

/// The number and start of each segment, and the caveats.
fn linked(known: &Chain, survey: &Survey) -> (Vec<(u64, u64)>, Vec<String>) {
    let mut caveats = Vec::new();
    let chain = link(LOG, Some(known), survey, &[], &mut caveats).unwrap().unwrap();
    (chain.segments().iter().map(|it| (it.number.0, it.start.0)).collect(), caveats)
}

#[test]
fn headers_on_different_nodes_give_each_segment_its_end() {
    let second = sealed(&founded(), 10, 2);
    let third = sealed(&second, 5, 3);
    assert_eq!(
        linked(&founded(), &survey_of(&[&third, &second])),
        (vec![(0, 0), (1, 10), (2, 15)], vec![])
    );
}

#[test]
fn of_two_segments_with_one_starting_mark_the_lower_is_empty() {
    let second = sealed(&founded(), 10, 2);
    let third = sealed(&second, 0, 3);
    assert_eq!(
        linked(&founded(), &survey_of(&[&second, &third])),
        (vec![(0, 0), (1, 10), (2, 10)], vec![])
    );
    assert_eq!(linked(&founded(), &survey_of(&[&third])), (vec![(0, 0), (2, 10)], vec![]));
}

#[test]
fn the_branch_with_the_higher_number_wins() {
    let loser = sealed(&founded(), 8, 9);
    let winner = sealed(&sealed(&founded(), 10, 2), 0, 3);
    assert_eq!(linked(&founded(), &survey_of(&[&loser, &winner])), (vec![(0, 0), (2, 10)], vec![]));
}

#[test]
fn a_missing_link_is_reported_unless_it_was_trimmed() {
    let third = sealed(&sealed(&founded(), 10, 2), 5, 3);
    let mut survey = survey_of(&[&third, &founded()]);
    let (segments, caveats) = linked(&founded(), &survey);
    assert_eq!(segments, [(0, 0), (2, 15)]);
    assert!(caveats[0].contains("from about position 2 to 15"), "{caveats:?}");

    survey.get_mut(&NodeId(1)).unwrap().logs.get_mut(&LOG).unwrap().first_kept = SegmentNumber(2);
    assert_eq!(linked(&founded(), &survey), (vec![(2, 15)], vec![]));
}

#[test]
fn records_with_no_header_are_reported() {
    let mut survey = survey_of(&[&founded()]);
    survey.get_mut(&NodeId(1)).unwrap().logs.get_mut(&LOG).unwrap().last_written = SegmentNumber(1);
    let (_, caveats) = linked(&founded(), &survey);
    assert!(caveats[0].contains("an earlier release wrote those"), "{caveats:?}");
}

/// A known issue. a142a9c6 stored nothing on a server that says where a segment starts.
#[test]
#[should_panic(expected = "its records are given up")] // known issue
fn records_with_no_header_are_placed() {
    let mut survey = survey_of(&[&founded()]);
    survey.get_mut(&NodeId(1)).unwrap().logs.get_mut(&LOG).unwrap().last_written = SegmentNumber(1);
    assert_eq!(linked(&founded(), &survey).0.len(), 2, "its records are given up");
}

#[test]
fn a_segment_that_turns_up_late_goes_before_the_gap_of_an_unfinished_attempt() {
    let mut doubted = founded();
    doubted.doubt(1000);
    let survey = survey_of(&[&sealed(&founded(), 10, 2)]);
    assert_eq!(
        linked(&sealed(&doubted, 10, 7), &survey),
        (vec![(0, 0), (1, 10), (1_000_000, 1010)], vec![])
    );
}

#[test]
fn one_number_with_two_salts_is_refused() {
    let survey = survey_of(&[&sealed(&founded(), 10, 2), &sealed(&founded(), 10, 3)]);
    let why = link(LOG, Some(&founded()), &survey, &[], &mut Vec::new()).unwrap_err();
    assert!(why.contains("segment 1 of n1") && why.contains("segment 1 of n2"), "{why}");
}

#[test]
fn a_segment_that_starts_among_committed_entries_is_refused_unless_its_node_is_foreign() {
    let known = founded().trimmed_to(Position(20));
    let survey = survey_of(&[&sealed(&sealed(&founded(), 10, 2), 5, 3)]);
    let link = |foreign| link(LOG, Some(&known), &survey, foreign, &mut Vec::new());
    assert!(link(&[]).unwrap_err().contains("two histories"));
    assert_eq!(link(&[NodeId(1)]).unwrap().unwrap().segments(), known.segments());
}
