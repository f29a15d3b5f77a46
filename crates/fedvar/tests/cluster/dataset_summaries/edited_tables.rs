//! Sheets and manifests as stewards edit them, through registration and `summarize`.

use super::Lab;
use crate::harness::format_vcf;

const COMMANDS: [&str; 2] = [
    "dataset add lab --site lab --assembly lab --replace --manifest files.tsv --samples samples.tsv",
    "summarize --manifest files.tsv --samples samples.tsv --output summary",
];

async fn start_with_files() -> Lab {
    let lab = Lab::start().await;
    lab.cluster.add_assembly("lab", None).await;
    for name in ["a", "b", "c"] {
        let text = format_vcf([("chr1", 100, "A", "G", ["0/1", "0/0"])]);
        lab.site.write_file(name, text.replace("\tA\tB\n", &format!("\t{name}0\t{name} 1\n")), "vcf.gz+tbi");
    }
    lab
}

async fn assert_person_count(lab: &Lab, expected_count: u32) {
    lab.run_command(COMMANDS[0]).await.unwrap();
    let document = lab.cluster.get_admin_session(0).fetch_document("GET /v1/datasets/lab", ().into()).await;
    assert_eq!(document["sample_count"], expected_count);
    let output = lab.run_command(COMMANDS[1]).await.unwrap();
    assert!(output.starts_with(&format!("{expected_count} people")), "{output}");
}

async fn assert_line_is_refused(lab: &Lab, path: &str, text: &str) {
    lab.write_text(path, text);
    for command in COMMANDS {
        let message = lab.run_command(command).await.expect_err(text);
        assert!(message.contains("line 3"), "{text}: {message}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn row_that_may_be_a_withdrawal_is_applied_or_refused() {
    let lab = start_with_files().await;
    lab.write_text("files.tsv", "a\nb\n");
    for row in [
        "b0  yes",
        "b0\\tyes",
        "b0.yes",
        "b0\t\tyes\nb 1\t\tyes",
        "b0\t\tyes  male",
        "b0,yes",
        "b0;1;male",
        "b0 y",
        "b0 1\t\t",
        "b0 1\t\tmale",
        "b 1 1\t\t",
        "'b0\tyes",
        "b\u{301}0\tyes",
        "b0 yes\t\tmale",
        "b0\t\tyes",
        "\"b0\tyes",
        "c0\t\t\"\nb0\tyes\t\"",
    ] {
        assert_line_is_refused(&lab, "samples.tsv", &format!("sample\twithdrawn\tsex\na0\t\tmale\n{row}\n")).await;
    }
    for row in ["b0\tyes", "b0\tmale yes", "b0\tmale  yes\t\t", "b0\t1", "b0\t\"\t1\t\""] {
        assert_line_is_refused(&lab, "samples.tsv", &format!("sample\tsex\twithdrawn\tnote\na0\tmale\n{row}\n")).await;
    }
    assert_line_is_refused(&lab, "samples.tsv", "\n#sample,sex\nsample,withdrawn\nb0,yes\n").await;
    for text in [
        "sample,sex,withdrawn\n\nb0,yes",
        "sample,sex,withdrawn\n\nb0,1",
        "sample,sex,withdrawn\na0,1,no\nb0,yes,\nc0,2,",
        "sample,visits,withdrawn\na0,0,\nb0,yes,",
        "sample,age,withdrawn\na0,no,\nb0,yes,\nc0,34,no",
        "sample,age,withdrawn\na0,no,\nb0,yes,\nc0,34,\nc1,99,",
        "sample,city,withdrawn\na0,no,\nb0,yes,\nc0,Bonn,no\nc1,Graz,no",
        "sample,note\na0,\nb0,withdrawn: no contact",
        "sample,note\na0,\nb0,withdrawn 2024-03-01 consent: no",
        "sample,note\na0,\nb0,Withdrawn. Consent: no",
        "sample,note\na0,\nb0,Withdrew (2024) / study: no",
        "sample,note\na0,\nb0,withdrawn: no; later yes",
        "sample,note\na0,\nb0,consent withdrawn 2024 recontact: no",
        "sample,note\na0,\nb0,consent: no; withdrawal in 2024",
        "sample,note\na0,\nb0,sequenced or not; withdrawn",
        "sample,note\na0,\nb0,withdrawn: no; later withdrew",
        "sample,ill,withdrawn\na0,no,\nb0,yes",
        "sample,age,withdrawn\na0,34,0\nb0,1",
        "\n\nsample,widthdrawn\nb0,yes",
        "sample,ill,withdrawn\nb0,yes,no\nb0,yes",
        "sample,ill,withdrawn\nb0,1,no\nb0,1",
        "sample,sex,withdrawn\na0,f,no\nb0 withdrawn,,",
        "sample\na0\nb0 withdrawn",
        "sample,note,withdrawn\na0,,no\nb0,consent withdrawn,",
        "sample,note\na0,\nb0,b0 withdrawn 2024-03-01",
        "sample,consent\na0,given\nb0,Withdrawn",
        "sample,withdrawn,withdrawn.1\na0,,no\nb0,,yes",
        "\n#sample,sex,status\nsample,Withdrawn (Y/N),sex\nb0,Y,f",
    ] {
        assert_line_is_refused(&lab, "samples.tsv", text).await;
    }
    for text in [
        "sample,ill,withdrawn\na0,yes,\nb0,no,\nc0,no",
        "sample,sex,withdrawn\na0,1,\nb0,2,",
        "sample,withdrawn,smoker\na0,,yes\nb0,,no\nc0,,-9",
        "sample,smoker,withdrawn\na0,yes,\nb0,no,\nc0,no,\nc1,88,",
        "sample,msi,withdrawn\na0,yes,\nb0,no,\nc0,not tested,no\nc1,not tested,no",
        "sample,ill,withdrawn\na0,yes,no\na0,yes,\nb0,no,\nb0,no",
        "sample,note\na0,alcohol withdrawal\nb0,consent not withdrawn",
        "sample,note\na0,no withdrawal of consent\nb0,Withdrawn: no\nc0,withdrew from study? No.",
        "sample,ill,withdrawn\na0,yes,\nb0,no,\nc0,likely,no",
        "sample,study,withdrawn\na0,withdrawn,no",
        "sample,age,withdrawn\na0,1\nb0,34",
        "sample,note\na0,sample withdrawn from freezer",
        "sample,history,withdrawn\na0,yes,\nb0,none,",
        "sample,smoker\na0,yes\nb0,former\nPatient 1,former",
        "sample,withdrawn,ill\na0,,yes\nb0,,yes\nc0,,likely",
    ] {
        lab.write_text("samples.tsv", text);
        assert_person_count(&lab, 4).await;
    }
    let rows = "# second batch, 1 of 2\na 1\nother 1\t\tunknown\na0\t\tyes\tsaid yes\nb0\tyes\n";
    lab.write_text("samples.tsv", &format!("sample\twithdrawn\taffected\tnote\n{rows}"));
    assert_person_count(&lab, 3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn comments_and_missing_values_of_a_manifest_are_no_people() {
    let lab = start_with_files().await;
    lab.write_text("samples.tsv", "sample\n");
    for (rows, expected_count) in
        [("# P1\ta\nP1\tb\nP2\tc", 2), ("NA\ta\nNA\tb\n#N/A\tc", 6), ("none\ta\nnone\tb", 4), ("Nan\ta\nNan\tb", 1)]
    {
        lab.write_text("files.tsv", &format!("person\tpath\n{rows}\n"));
        assert_person_count(&lab, expected_count).await;
    }
    for text in ["person\tpath\nP1\ta\n#P1\tb", "path,person\na,P1\nb,#REF!", "path,person\na,P1\nb,P1 # again"] {
        assert_line_is_refused(&lab, "files.tsv", text).await;
    }
}
