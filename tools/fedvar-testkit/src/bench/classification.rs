//! The question of a classification: who has a phenotype, and a rare loss-of-function call of high quality in a gene.

use anyhow::{Context, Result, ensure};
use fedvar_api::filter::RowFilter;
use fedvar_api::people::PeopleCondition;
use fedvar_api::query::{Calls, QueryRequest, QueryResult};
use fedvar_consequence::{GeneticCode, LOSS_OF_FUNCTION, TranscriptModel};
use fedvar_genome::normalize::ContigSequence;
use fedvar_genome::transcript::Transcript;
use fixedbitset::FixedBitSet;

use super::question::MAX_CARRIER_FREQUENCY;
use crate::model::genome::{Contig, Gene};
use crate::oracle::Oracle;
use crate::synth::phenotypes::{PHENOTYPE_COLUMN, Term};
use crate::synth::reference::build_main_transcript;
use crate::synth::sheet::list_phenotypes;

/// The model has no qualities of reference calls. Those that fail change a frequency by less than this factor.
const FREQUENCY_TOLERANCE: f64 = 1.25;

impl ContigSequence for Contig {
    fn base_count(&self) -> u64 {
        self.length
    }

    fn get_base(&self, position: u64) -> Option<u8> {
        (1..=self.length).contains(&position).then(|| Self::get_base(self, position))
    }
}

pub fn extend_request(request: &mut QueryRequest, gene: &Gene, term: Term) {
    (request.region, request.gene) = (None, Some(gene.name.clone()));
    request.calls = Some(Calls::HighQuality);
    request.people = Some([(PHENOTYPE_COLUMN.into(), PeopleCondition::Values(vec![term.get_id().into()]))].into());
    request.filter = Some(RowFilter {
        consequences: Some(vec!["lof".into()]),
        max_carrier_frequency: Some(MAX_CARRIER_FREQUENCY),
        ..RowFilter::default()
    });
}

/// Returns an error unless `result` has the expected `carrier_count`. That is a range only if a variant is near the limit
/// on its frequency. Consequences come from the service's own library, which is tested against bcftools.
pub fn check_result(oracle: &Oracle, gene: &Gene, term: Term, result: &QueryResult) -> Result<()> {
    let (model, contig) = (oracle.model, &oracle.model.contigs[gene.contig_index]);
    let (exons, coding_parts) = build_main_transcript(contig, gene);
    let coding_span = coding_parts.iter().copied().reduce(|span, part| span.enclose(part));
    let transcript = Transcript { exons, coding_span, ..Transcript::default() };
    let transcript = TranscriptModel::new(transcript, contig, GeneticCode::Standard)?;
    let has_term =
        |dataset: &_, person| list_phenotypes(model, dataset, person).into_iter().any(|own| term.includes(own));
    let max_frequencies = [MAX_CARRIER_FREQUENCY / FREQUENCY_TOLERANCE, MAX_CARRIER_FREQUENCY * FREQUENCY_TOLERANCE];
    let mut carrier_sets = max_frequencies.map(|_| FixedBitSet::with_capacity(model.person_count as usize));
    for interval in transcript.list_term_intervals(LOSS_OF_FUNCTION) {
        for row in oracle.iter_rows(contig.index, interval) {
            let variant = row.to_variant();
            if transcript.predict_effect(&variant, Default::default(), contig).terms.is_disjoint(LOSS_OF_FUNCTION) {
                continue;
            }
            for (max_frequency, carriers) in max_frequencies.into_iter().zip(&mut carrier_sets) {
                if row.counts.compute_carrier_frequency() <= Some(max_frequency) {
                    oracle.insert_high_quality_carriers(contig.index, &variant, has_term, carriers);
                }
            }
        }
    }
    let [min_count, max_count] = carrier_sets.map(|carriers| carriers.count_ones(..) as u64);
    let count = result.carrier_count.flatten().context("carrier_count is missing")?;
    ensure!((min_count..=max_count).contains(&count), "carrier_count is {count}, expected {min_count} to {max_count}");
    Ok(())
}
