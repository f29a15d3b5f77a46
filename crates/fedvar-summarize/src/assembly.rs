//! The reference of the assembly that a summary will be registered with.

use fedvar_genome::assembly::HumanAssembly;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::normalize::ContigSequence;
use fedvar_reference::Reference;

#[derive(Clone, Copy)]
pub struct Assembly<'a>(pub Option<&'a Reference>);

impl<'a> Assembly<'a> {
    pub fn get_sequence(self, key: &ContigKey) -> Option<&'a dyn ContigSequence> {
        self.0?.get_contig(key)
    }

    pub fn get_length(self, key: &ContigKey) -> Option<u64> {
        Some(self.get_sequence(key)?.base_count())
    }

    pub fn has_contig(self, key: &ContigKey) -> bool {
        self.0.is_none() || self.get_sequence(key).is_some()
    }

    /// Takes a name such as `23` for a human chromosome. Registration verifies that the assembly is human.
    pub fn resolve_key(self, contig_name: &str) -> ContigKey {
        let key = ContigKey::new(contig_name);
        key.resolve_plink_alias().filter(|_| self.get_sequence(&key).is_none()).unwrap_or(key)
    }

    pub fn find_human_assembly(self) -> Option<HumanAssembly> {
        HumanAssembly::from_x_length(self.get_length(&ContigKey::new("X"))?)
    }
}
