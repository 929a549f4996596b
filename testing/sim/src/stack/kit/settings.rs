//! Changes of a dataset's settings. They are not checked here, but other calls must survive them.

use async_trait::async_trait;
use stratum_host::sim::Sim;
use stratum_serving::Served;
use stratum_stack::{Configurable, Database, Failure};
use stratum_types::wire;

use crate::stack::calling::PATIENCE_MAX;
use crate::stack::workload::Stage;

/// What the kit needs of a [`Configurable`], so that its other parts need not ask for one.
#[async_trait]
pub trait Configurer<D: Database>: Send + Sync {
    fn register(&self, served: Served<D>) -> Served<D>;

    /// Makes up settings for the dataset with this name, and sets them through any node.
    async fn change(&self, stage: &Stage, name: &'static str) -> Result<(), Failure>;
}

pub struct Generated<D: Configurable>(pub fn(&Sim) -> D::Settings);

#[async_trait]
impl<D: Configurable> Configurer<D> for Generated<D> {
    fn register(&self, served: Served<D>) -> Served<D> {
        served.configuring()
    }

    async fn change(&self, stage: &Stage, name: &'static str) -> Result<(), Failure> {
        // Encoded, since settings need not be `Clone`.
        let new = wire::encode(&(self.0)(&stage.sim));
        let set = move |settings: &mut D::Settings| {
            *settings = wire::decode(&new).expect("settings must decode as they were encoded");
            Ok(())
        };
        let changing = async move |served: Served<D>| served.configure(name, set).await;
        stage.call((stage.any_node(), stage.shards[0]), PATIENCE_MAX, changing).await
    }
}
