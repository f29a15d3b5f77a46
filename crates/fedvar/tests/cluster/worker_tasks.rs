//! Tasks that a worker gets without a coordinator's plan.

use fedvar_cluster::{ClusterOptions, Role};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_genome::variant::Variant;
use fedvar_protocol::protocol::RunTasks;
use fedvar_protocol::task::{DataFailure, Lookup, Operation, Task, TaskError, TaskSpec, UserKey, WorkClass};
use fedvar_rpc::{Lane, Transport};
use fedvar_site::Behavior;

use crate::harness::{TestCluster, format_vcf};

#[tokio::test(flavor = "multi_thread")]
async fn lookup_on_a_missing_contig_fails_unless_it_searches_a_mate() {
    let options = ClusterOptions { workers: Some(1), coordinators: Some(1), ..ClusterOptions::default() };
    let test = TestCluster::start_with_options(options).await;
    let site = test.add_site("site", Behavior::default()).await;
    site.write_file("a.bcf", format_vcf([("chr1", 100, "A", "C", ["0/1", "0/0"])]), "bcf+csi");
    test.add_assembly("test", None).await;
    let dataset = test.add_dataset("cohort", "site", "test", &["a.bcf"]).await.unwrap().active.unwrap().version;
    let transport = Transport::new(Some(&test.cluster.get_directory().join("certificates"))).unwrap();
    let worker = test.cluster.get_description().iter_nodes(Role::Worker).next().unwrap();
    let channel = transport.get_channel(worker.rpc_address.as_ref().unwrap(), Lane::Interactive);
    for (alternate, is_error_expected) in [("C", true), ("A]chr3:100]", true), ("A]chr1:100]", false)] {
        let contig = ContigKey::new("chr2");
        let variant = Variant { position: 100, reference: "A".into(), alternate: alternate.into(), end: 100 };
        let spec = TaskSpec {
            operation: Operation::Lookup(vec![Lookup::new(&contig, variant, None, Interval::new(100, 100))]),
            contig,
            is_only_task: true,
            options: Default::default(),
            people: Default::default(),
            coverage_intervals: Vec::new(),
            early_positions: Vec::new(),
            set_operation: None,
        };
        let (class, user) = (WorkClass::Interactive, UserKey(1));
        let request = RunTasks {
            query_id: 0,
            class,
            user,
            timeout_ms: 120_000,
            tasks: vec![Task { dataset, right_margin: 0, may_merge: false, spec: spec.into() }],
        };
        let outcome = channel.call(&request).await.unwrap().results.remove(0).outcome;
        match outcome {
            Err(TaskError::InvalidData(DataFailure::MissingContig { .. })) if is_error_expected => {}
            Ok(_) if !is_error_expected => {}
            _ => panic!("ALT {alternate} gave {outcome:?}"),
        }
    }
}
