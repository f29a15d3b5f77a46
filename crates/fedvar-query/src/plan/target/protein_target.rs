//! Reads a target such as `BRAF p.Val600Glu` as a gene, a transcript and `filter.protein_change`.

use fedvar_api::query::QueryRequest;
use fedvar_genome::target::{PastedTarget, parse_protein_target};

use super::TargetResolver;
use super::gene::partition_names;
use crate::QueryError;

impl TargetResolver<'_> {
    /// Replaces the `target` or the `variant` of `echo`, if it is a protein change.
    pub(super) async fn expand_protein_target(&self, echo: &mut QueryRequest) -> Result<(), QueryError> {
        let (field, text) = match (&echo.target, &echo.variant) {
            (Some(text), _) => ("target", text),
            (_, Some(text)) => ("variant", text),
            _ => return Ok(()),
        };
        // This spares most coordinates the pattern.
        if text.trim_start_matches("chr").starts_with(|character: char| character.is_ascii_digit()) {
            return Ok(());
        }
        let Ok(plain_text) = PastedTarget::new(text).into_text_for(self.get_build_name()) else { return Ok(()) };
        let Some((mut names, change)) =
            parse_protein_target(&plain_text).filter(|(names, _)| !self.is_contig(names[0]))
        else {
            return Ok(());
        };
        let annotation = Box::pin(self.require_transcripts()).await?;
        let is_new = |id: &&str| !names.iter().any(|name| name.eq_ignore_ascii_case(id));
        names.extend(echo.transcript.as_deref().filter(is_new));
        if let Some(name) =
            names.iter().find(|name| ["NP_", "XP_", "ENSP"].iter().any(|prefix| name.starts_with(prefix)))
        {
            let message = format!("{name} is a protein; name its gene or its transcript");
            return Err(QueryError::unanswerable("unknown_transcript", message).in_field(field, text));
        }
        let transcript = self.find_transcript(&annotation, &names).map_err(|error| error.in_field(field, text))?[0];
        let gene = match partition_names(&annotation, &names).1[..] {
            [gene] => gene.to_owned(),
            _ => transcript.gene.to_string(),
        };
        let filter = echo.filter.get_or_insert_default();
        if filter.protein_change.replace(change).is_some() {
            return Err(QueryError::malformed("filter.protein_change requires a target without a protein change"));
        }
        (echo.gene, echo.transcript) = (Some(gene), Some(transcript.id.to_string()));
        (echo.target, echo.variant) = (None, None);
        Ok(())
    }
}
