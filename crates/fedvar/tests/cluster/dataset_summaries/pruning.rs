//! `--prune` beside other datasets whose versions have the same names.

use serde_json::json;

use super::Lab;
use crate::harness::format_vcf;

#[tokio::test(flavor = "multi_thread")]
async fn prune_identifies_registered_versions_by_their_content() {
    let lab = Lab::start().await;
    let summarize = async |directory: &str, options: &str| {
        lab.run_command(&format!("summarize --manifest files.tsv --output {directory}{options}")).await
    };
    let list_versions = || -> Vec<_> {
        (1..=5).filter(|number| lab.site.directory.join(format!("own/summary/{number:08}.fvs")).exists()).collect()
    };
    for (id, version_count) in [("other", 1), ("own", 5)] {
        lab.cluster.add_assembly(id, None).await;
        for number in 1..=version_count {
            let name = format!("{id}{number}");
            lab.site.write_file(&name, format_vcf([("chr1", number, "A", "G", ["0/1", "0/0"])]), "vcf.gz+tbi");
            lab.write_text("files.tsv", &name);
            summarize(&format!("{id}/summary"), "").await.unwrap();
        }
    }
    lab.register_dataset("other", json!({"summary_path": "other/summary"})).await;
    assert!(summarize("own/summary", " --prune").await.unwrap_err().contains("sees no dataset"));
    assert_eq!(list_versions(), [1, 2, 3, 4, 5]);
    lab.register_dataset("own", json!({"summary_path": "own/summary/00000002.fvs"})).await;
    assert!(summarize("own/summary", " --prune").await.unwrap().contains("00000002.fvs, which dataset own uses"));
    assert_eq!(list_versions(), [2, 4, 5]);
}
