//! When a node refounds the store: by itself, in its turn, or at an operator's word.

use std::convert::Infallible;
use std::time::Duration;

use stratum_types::NodeId;

use super::{Attempt, Awaited, Mode, Nodes, SURVEY_TIME_MAX, Survey, Verdict};
use crate::member::{IDLE_CHECK, MemberSlot};
use crate::reach::backoff;
use crate::status::{explain, list};

const SURVEY_PAUSE_MIN: Duration = Duration::from_millis(10);
const SURVEY_PAUSE_MAX: Duration = Duration::from_millis(250);
/// Members take their turns in node order, this far apart.
const STAGGER: Duration = Duration::from_millis(50);
/// The random pause after a failed attempt. It doubles each time, which ends any duel.
const DUEL_PAUSE_MIN: Duration = Duration::from_millis(10);
const DUEL_PAUSE_MAX: Duration = Duration::from_secs(2);
/// The limit on each call of an attempt. It doubles too, so that slow disks get their time.
const CALL_TIME_MIN: Duration = Duration::from_secs(4);
const CALL_TIME_MAX: Duration = Duration::from_secs(64);
const RESUME_TIME_MAX: Duration = Duration::from_secs(60);
/// `resume` reports a wait once it has lasted this long, since a node may be just starting.
const RESUME_WAIT_MAX: Duration = Duration::from_secs(1);
/// The same while a node is known to be starting.
const START_WAIT_MAX: Duration = Duration::from_secs(30);

/// Surveys whenever this member has a log and no leader, and refounds the store if that is due.
pub async fn keep_refounding(slot: &MemberSlot) -> Infallible {
    let mut standing = slot.standing();
    loop {
        let _ = standing.wait_for(|standing| !standing.has_leader()).await;
        refound_until_led(slot).await;
        slot.set_awaited(Awaited::default());
        // A former member never has a leader of its own, and need not look often.
        let pause = if standing.borrow().is_outside() { IDLE_CHECK } else { SURVEY_PAUSE_MAX };
        let _ = slot.peers().host().timeout(pause, standing.changed()).await;
    }
}

/// Returns once some member has a leader, or if this one has no log.
async fn refound_until_led(slot: &MemberSlot) {
    let (peers, host) = (slot.peers(), slot.peers().host());
    let (mut surveys, mut attempts, mut has_waited_its_turn) = (0, 0, false);
    let mut resumable_since = None;
    while slot.has_log() && !slot.standing().borrow().has_leader() {
        let mut health = peers.health_changes();
        let survey = survey(slot, Nodes::new()).await;
        if survey.has_rival_log(peers.me()) {
            slot.directory().growth().note_fork().await;
            return std::future::pending().await;
        }
        let mut verdict = verdict_here(&survey, Mode::Unaided);
        let awaited =
            if let Verdict::Waits(it) = &verdict { it.clone() } else { Awaited::default() };
        slot.set_awaited(awaited.clone());

        resumable_since = awaited.can_resume.then(|| resumable_since.unwrap_or(host.now()));
        let mut mode = Mode::Unaided;
        if let Some((since, wait)) = resumable_since.zip(slot.settings().resume_after)
            && host.now() - since >= wait
        {
            (mode, verdict) = (Mode::Resume(&awaited.silent), Verdict::Refound);
        }

        if !matches!(verdict, Verdict::Refound) {
            if matches!(verdict, Verdict::HasLeader) {
                return;
            }
            let pause = backoff(SURVEY_PAUSE_MIN, surveys, SURVEY_PAUSE_MAX);
            let _ = host.timeout(pause, health.changed()).await;
            (surveys, has_waited_its_turn) = (surveys.saturating_add(1), false);
        } else if has_waited_its_turn {
            if let Err(why) = refound(slot, &survey, mode, attempts).await {
                tracing::info!("the MetaStore is not refounded yet: {why}");
            }
            (attempts, has_waited_its_turn) = (attempts + 1, false);
        } else {
            // The next survey shows whether another member has begun meanwhile.
            let ahead = survey.states.range(..peers.me()).filter(|(_, it)| it.last_log.is_some());
            let pause = host.jitter(backoff(DUEL_PAUSE_MIN, attempts, DUEL_PAUSE_MAX));
            host.sleep(STAGGER * ahead.count() as u32 + pause).await;
            has_waited_its_turn = true;
        }
    }
}

/// Refounds the store, if it needs that, though `without` are silent. Returns once it has a leader.
pub async fn resume(slot: &MemberSlot, seeds: &[NodeId], without: &Nodes) -> Result<(), String> {
    let (host, mode) = (slot.peers().host(), Mode::Resume(without));
    let (began, mut attempts, mut refused_since) = (host.now(), 0, None);
    let mut failure = String::from("no leader has been elected yet");
    while host.now() - began < RESUME_TIME_MAX {
        let mut survey = survey(slot, seeds.iter().copied().collect()).await;
        if survey.best().is_none() {
            survey.ask(Nodes::from_iter(slot.peers().recent_callers()), SURVEY_TIME_MAX).await;
        }
        let refusal = match verdict_here(&survey, mode) {
            Verdict::HasLeader => return Ok(()),
            Verdict::LeaderExpected => None,
            Verdict::Waits(awaited) if awaited.is_empty() => Some("no member answers".into()),
            Verdict::Waits(awaited) => Some(format!("it awaits {}", explain(&awaited))),
            Verdict::Refound => {
                failure = refound(slot, &survey, mode, attempts).await.err().unwrap_or(failure);
                attempts += 1;
                None
            }
        };
        refused_since = refusal.is_some().then(|| refused_since.unwrap_or(host.now()));
        let wait_max =
            if survey.starting.is_subset(without) { RESUME_WAIT_MAX } else { START_WAIT_MAX };
        if let Some((refusal, since)) = refusal.zip(refused_since)
            && host.now() - since >= wait_max
        {
            return Err(refusal);
        }
        host.sleep(host.jitter(backoff(STAGGER, attempts, DUEL_PAUSE_MAX))).await;
    }
    Err(format!("{failure}; give the command again"))
}

async fn survey(slot: &MemberSlot, mut nodes: Nodes) -> Survey {
    let (peers, directory) = (slot.peers(), slot.directory());
    nodes.extend(directory.view().nodes().into_iter().chain([peers.me()]));
    let mut survey = Survey::new(peers.clone(), directory.growth().clone());
    survey.ask(nodes, SURVEY_TIME_MAX).await;
    if survey.voters() == Nodes::from([peers.me()]) {
        slot.look_for_a_larger_store(&mut survey).await;
    } else if matches!(survey.verdict(Mode::Recover), Verdict::Refound) {
        // A node that is no member may know that these logs have been superseded. It keeps calling.
        survey.ask(Nodes::from_iter(peers.recent_callers()), SURVEY_TIME_MAX).await;
    }
    survey
}

/// Only a lone voter itself knows whom to ask whether its store has grown.
fn verdict_here(survey: &Survey, mode: Mode) -> Verdict {
    let voters = survey.voters();
    match survey.verdict(mode) {
        Verdict::Refound if voters.len() == 1 && !voters.contains(&survey.peers.me()) => {
            Verdict::LeaderExpected
        }
        Verdict::Refound
            if matches!(mode, Mode::Unaided)
                && survey.growth.awaits_operator()
                && voters.len() == 1 =>
        {
            Verdict::Waits(Awaited::OPERATOR)
        }
        verdict => verdict,
    }
}

async fn refound(
    slot: &MemberSlot,
    survey: &Survey,
    mode: Mode<'_>,
    earlier_attempts: u32,
) -> Result<(), String> {
    let _coordinating = slot.begin_coordinating().ok_or("another attempt is under way")?;
    let limit = backoff(CALL_TIME_MIN, earlier_attempts, CALL_TIME_MAX);
    let attempting = async {
        let attempt = Attempt::pledge(survey, mode, survey.next_term(), limit).await?;
        let registers = attempt.seed_registers().await?;
        attempt.install(registers, 1).await
    };
    let (host, outcome) = (slot.peers().host(), attempting.await);
    match (&outcome, mode) {
        (Err(why), _) => {
            tracing::info!("MetaStore: an attempt to refound it failed: {why}");
            host.mark("meta.refounding_failed");
        }
        (Ok(()), Mode::Resume(without)) => {
            tracing::warn!(
                "MetaStore: resumed, with leave to do without [{}]",
                list(without.clone())
            );
            host.mark("meta.resumed");
        }
        (Ok(()), _) => {
            tracing::info!("MetaStore: refounded with all of its members");
            host.mark("meta.refounded");
        }
    }
    outcome
}
