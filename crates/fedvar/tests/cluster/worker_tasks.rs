//! Tasks that a worker gets without a coordinator's plan.

use fedvar_cluster::{ClusterOptions, Role};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_genome::variant::Variant;
use fedvar_genome::variant_type::TypeSet;
use fedvar_protocol::protocol::RunTasks;
use fedvar_protocol::task::{
    DataFailure, Lookup, Operation, Selection, Task, TaskAnswer, TaskError, TaskOutput, TaskSpec, UserKey, WorkClass,
};
use fedvar_rpc::{Lane, Transport};
use fedvar_site::Behavior;

use crate::harness::{TestCluster, format_vcf};

async fn run_task(test: &TestCluster, dataset: u64, spec: TaskSpec) -> Result<TaskOutput, TaskError> {
    let transport = Transport::new(Some(&test.cluster.get_directory().join("certificates"))).unwrap();
    let worker = test.cluster.get_description().iter_nodes(Role::Worker).next().unwrap();
    let channel = transport.get_channel(worker.rpc_address.as_ref().unwrap(), Lane::Interactive);
    let (class, user) = (WorkClass::Interactive, UserKey(1));
    let request = RunTasks {
        query_id: 0,
        class,
        user,
        timeout_ms: 120_000,
        tasks: vec![Task { dataset, right_margin: 0, spec: spec.into() }],
    };
    channel.call(&request).await.unwrap().results.remove(0).outcome
}

#[tokio::test(flavor = "multi_thread")]
async fn lookup_on_a_missing_contig_fails_unless_it_searches_a_mate() {
    let options = ClusterOptions { workers: Some(1), coordinators: Some(1), ..ClusterOptions::default() };
    let test = TestCluster::start_with_options(options).await;
    let site = test.add_site("site", Behavior::default()).await;
    site.write_file("a.bcf", format_vcf([("chr1", 100, "A", "C", ["0/1", "0/0"])]), "bcf+csi");
    test.add_assembly("test", None).await;
    let dataset = test.add_dataset("cohort", "site", "test", &["a.bcf"]).await.unwrap().active.unwrap().version;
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
        let outcome = run_task(&test, dataset, spec).await;
        match outcome {
            Err(TaskError::InvalidData(DataFailure::MissingContig { .. })) if is_error_expected => {}
            Ok(_) if !is_error_expected => {}
            _ => panic!("ALT {alternate} gave {outcome:?}"),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn early_positions_of_other_datasets_do_not_hide_a_row() {
    let options = ClusterOptions { workers: Some(1), coordinators: Some(1), ..ClusterOptions::default() };
    let test = TestCluster::start_with_options(options).await;
    let site = test.add_site("site", Behavior::default()).await;
    let header = format_vcf([]).replace("##FORMAT", "##INFO=<ID=END,Number=1,Type=Integer,Description=\"\">\n##FORMAT");
    let lines = "chr1\t1\t.\tA\t<NON_REF>\t.\t.\tEND=44999\tGT\t0/0\t0/0\n\
        chr1\t45000\t.\tA\t<DEL>\t.\tPASS\tEND=50050\tGT\t0/1\t0/0\n\
        chr1\t50100\t.\tA\tG\t.\tPASS\t.\tGT\t0/1\t0/0\n";
    site.write_file("a.vcf.gz", header + lines, "vcf.gz+tbi");
    test.add_assembly("test", None).await;
    let dataset = test.add_dataset("cohort", "site", "test", &["a.vcf.gz"]).await.unwrap().active.unwrap().version;
    for early_positions in [vec![20_000], vec![100, 20_000, 45_000, 49_000], vec![47_000]] {
        let spec = TaskSpec {
            operation: Operation::Rows(Selection::overlapping(Interval::new(50_000, 51_000))),
            contig: ContigKey::new("chr1"),
            is_only_task: true,
            options: Default::default(),
            people: Default::default(),
            coverage_intervals: Vec::new(),
            early_positions: early_positions.clone(),
            set_operation: None,
        };
        let TaskAnswer::Region(answer) = run_task(&test, dataset, spec).await.unwrap().answer else { unreachable!() };
        assert_eq!(answer.rows.iter().map(|(key, _)| key.span.start).collect::<Vec<_>>(), [45_000, 50_100]);
        assert!(
            early_positions
                .into_iter()
                .chain([45_000])
                .all(|position| !answer.baseline.lacks_variant(position, TypeSet::ALL))
        );
    }
}
