//! Gathers a replica's symptoms, and tells those who wait of its [`Readiness`].

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::sync::{Notify, watch};

use super::Replica;
use crate::readiness::{is_far_behind, is_prompt};
use crate::{Ability, Readiness, ReplicaSymptoms, Symptoms};

/// Clients that are sent away all connect again at once, so a cut must have lasted this much longer
/// than it takes to notice.
const CUT_OFF_AFTER: Duration = Duration::from_millis(250);
/// For the symptoms whose sensors wake nobody.
const LOOK_PERIOD: Duration = Duration::from_secs(1);
/// Clients that have come since the last look are then sent away too.
const LOOK_PERIOD_IN_TROUBLE: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Lookout {
    is_cut_off: AtomicBool,
    is_stale: AtomicBool,
    /// There is none before the first look.
    last_look: watch::Sender<Option<Readiness>>,
    pub(super) changed: Notify,
}

impl Lookout {
    fn set(&self, symptom: &AtomicBool, is_so: bool) {
        symptom.store(is_so, Relaxed);
        self.changed.notify_one();
    }
}

impl Replica {
    /// What it can do just now. For each call, ask [`takes_calls`](Self::takes_calls) instead.
    pub fn readiness(&self) -> Readiness {
        let (shared, lookout) = (&self.shared, &self.shared.lookout);
        let (lag, leads, log) = (self.lag(), self.leads(), shared.log.symptoms());
        let status = shared.status.borrow();
        let replica = ReplicaSymptoms {
            stopped: status.check().err().map(|why| why.message),
            out_of_service: status.check_in_service().err().map(|why| why.message),
            applied: status.view().map(|view| view.position()).unwrap_or_default(),
            lag,
            leads,
            is_cut_off: lookout.is_cut_off.load(Relaxed),
            is_stale: lookout.is_stale.load(Relaxed),
            is_leaving: status.is_leaving(),
        };
        drop(status);
        Readiness::of(Symptoms { log, replica: Some(replica) })
    }

    /// [`Readiness::calls`], cheaply, and without its reason.
    pub fn takes_calls(&self) -> bool {
        let has_views = self.shared.status.borrow().served_view().is_ok();
        has_views && !self.is_passed_by()
    }

    /// Whether it lags too much for [`Readiness::calls`]. It then takes no lead that another could.
    pub fn is_passed_by(&self) -> bool {
        !is_prompt(self.lag(), || self.leads())
    }

    /// Whether it lags too much for [`Readiness::reads`]. It then keeps no lead that another could take.
    pub fn is_far_behind(&self) -> bool {
        is_far_behind(self.lag())
    }

    /// [`Readiness::reads`], put to the test. An idle replica may have no symptom until it is asked.
    pub async fn confirm_reads(&self, wait: Duration) -> Ability {
        self.readiness().reads?;
        let caught_up = self.shared.peers.host().timeout(wait, self.catch_up()).await;
        caught_up.map_err(|_| "its replica is catching up")?.map(drop).map_err(|why| why.message)
    }

    /// Ends at the first look after this call that finds it so. There is one at each change of status or
    /// of a cut, four a second while the replica cannot serve, and otherwise one a second.
    pub fn until_found<F: Fn(&Readiness) -> bool>(
        &self,
        is_so: F,
    ) -> impl Future<Output = ()> + use<F> {
        let mut looks = self.shared.lookout.last_look.subscribe();
        async move {
            while looks.changed().await.is_ok() {
                if looks.borrow_and_update().as_ref().is_some_and(&is_so) {
                    return;
                }
            }
            std::future::pending().await
        }
    }

    /// Whether the last look found it so. It is cheap.
    pub fn was_found(&self, is_so: impl FnOnce(&Readiness) -> bool) -> bool {
        self.shared.lookout.last_look.borrow().as_ref().is_some_and(is_so)
    }

    pub async fn until_cut_off(&self) {
        self.until_found(|it| it.in_touch.is_err()).await;
    }

    /// For whoever keeps asking for barriers. See [`ReplicaSymptoms::is_stale`].
    pub fn set_stale(&self, is_stale: bool) {
        self.shared.lookout.set(&self.shared.lookout.is_stale, is_stale);
    }

    fn leads(&self) -> bool {
        self.members().leader == self.node()
    }

    pub(super) async fn keep_looking_out(self) {
        futures::join!(self.keep_publishing_readiness(), self.keep_sensing_cuts());
    }

    async fn keep_publishing_readiness(&self) {
        let (host, lookout) = (self.shared.peers.host(), &self.shared.lookout);
        loop {
            let readiness = self.readiness();
            let is_in_trouble = readiness.outage().is_some();
            lookout.last_look.send_replace(Some(readiness));
            let period = if is_in_trouble { LOOK_PERIOD_IN_TROUBLE } else { LOOK_PERIOD };
            let _ = host.timeout_at(host.next_tick(period), lookout.changed.notified()).await;
        }
    }

    async fn keep_sensing_cuts(&self) {
        let (peers, lookout) = (&self.shared.peers, &self.shared.lookout);
        let until_silence_is = async |wanted: bool| {
            let mut changes = peers.health_changes();
            while self.shared.log.is_majority_silent() != wanted {
                // The servers may change too, while nobody's health does.
                let _ = peers
                    .host()
                    .timeout_at(peers.host().next_tick(LOOK_PERIOD), changes.changed())
                    .await;
            }
        };
        loop {
            until_silence_is(true).await;
            if peers.host().timeout(CUT_OFF_AFTER, until_silence_is(false)).await.is_err() {
                lookout.set(&lookout.is_cut_off, true);
                until_silence_is(false).await;
                lookout.set(&lookout.is_cut_off, false);
            }
        }
    }
}
