"""Initial weights and integer AdamW."""
