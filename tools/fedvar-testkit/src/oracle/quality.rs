//! The carriers whose calls have a high quality, from the fields that the generator draws for them.

use fedvar_genome::variant::Variant;
use fixedbitset::FixedBitSet;
use itertools::Itertools;

use super::Oracle;
use super::coverage::is_structural;
use crate::model::calls::{Call, Record};
use crate::model::cohort::{Dataset, FileLayout};
use crate::model::loci::Locus;
use crate::synth::line::Line;
use crate::synth::patient_file::build_line;
use crate::synth::sample_fields::draw_sample_fields;

/// Returns whether `call`, which is one of `record`, has a high quality in a file with qualities.
fn is_high_quality(locus: &Locus, dataset: &Dataset, record: &Record, call: Call) -> bool {
    let (line, genotypes, column) = if dataset.file_layout == FileLayout::FilePerPerson {
        let line = build_line(locus, dataset, call, record.fails_filter);
        let genotypes = vec![line.calls[0].genotype];
        (line, genotypes, 0)
    } else {
        let line = Line::new(locus, dataset, record);
        let get_default = |index| dataset.get_default_genotype(locus.contig.inheritance, index);
        let genotypes = line.expand_genotypes(&(0..dataset.sample_count()).map(get_default).collect_vec());
        (line, genotypes, call.sample_index as usize)
    };
    let fields = draw_sample_fields(line.field_random, line.alternates.len(), &genotypes).nth(column);
    fields.expect("each column has fields").is_high_quality(genotypes[column])
}

impl Oracle<'_> {
    /// Adds to `carriers` the selected people whose call of `variant` counts with `calls: high_quality`.
    pub fn insert_high_quality_carriers(
        &self,
        contig_index: usize,
        variant: &Variant,
        is_selected: impl Fn(&Dataset, u32) -> bool,
        carriers: &mut FixedBitSet,
    ) {
        let Some((locus, alternate_index)) = self.find_allele(contig_index, variant) else { return };
        self.visit_listings(&locus, alternate_index, |dataset, record| {
            let is_judged = dataset.is_multi_field && !is_structural(variant);
            for call in self.iter_included_calls(dataset, record) {
                let person = dataset.people.start + call.sample_index;
                if call.genotype.count_copies(alternate_index as u8 + 1) > 0
                    && is_selected(dataset, person)
                    && (!is_judged || is_high_quality(&locus, dataset, record, call))
                {
                    carriers.insert(person as usize);
                }
            }
        });
    }
}
