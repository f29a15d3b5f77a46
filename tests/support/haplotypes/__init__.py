"""An oracle that starts from true haplotypes, and writes them as different aligners and pipelines do."""
