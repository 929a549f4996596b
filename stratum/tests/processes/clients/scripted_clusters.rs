//! Which cluster a client writes to, when addresses pass from one to another.

use stratum_lab::scratch_cluster::comes_true;

use super::driver::{Driver, Language, Order};
use super::scripted_node::ScriptedNode;
use super::scripted_node::Step::Apply;

super::for_every_client!(
    follows_no_route_into_another_cluster,
    follows_most_of_its_seeds_to_a_restored_cluster,
);

struct Scene {
    client: Driver,
    seeds: [ScriptedNode; 3],
    replica: ScriptedNode,
}

impl Scene {
    /// The client has its routes, which name only the replica.
    fn new(language: Language) -> Self {
        let (seeds, replica) = ([(); 3].map(|()| ScriptedNode::start()), ScriptedNode::start());
        seeds.iter().chain([&replica]).for_each(|node| node.join("first"));
        seeds.iter().for_each(|seed| seed.route_to(&replica));
        let addresses = seeds.each_ref().map(|seed| seed.address.as_str()).join(",");
        let scene = Self { client: Driver::start(language, &addresses), seeds, replica };
        assert!(comes_true(|| scene.write_reaches(&scene.replica)));
        scene
    }

    fn write_reaches(&self, node: &ScriptedNode) -> bool {
        let partition = self.replica.script(&[Apply]);
        self.seeds.iter().for_each(|seed| seed.script_for(&partition, &[Apply]));
        self.client.call(Order::new("add", &partition)).value();
        !node.attempts().is_empty()
    }
}

/// One seed of three does not speak for the cluster either.
fn follows_no_route_into_another_cluster(language: Language) {
    let scene = Scene::new(language);
    scene.replica.join("another");
    scene.seeds[0].join("another");
    for _ in 0..50 {
        assert!(!scene.write_reaches(&scene.replica));
    }
}

fn follows_most_of_its_seeds_to_a_restored_cluster(language: Language) {
    let scene = Scene::new(language);
    scene.seeds.iter().chain([&scene.replica]).for_each(|node| node.join("restored"));
    assert!(comes_true(|| scene.write_reaches(&scene.replica)));
}
