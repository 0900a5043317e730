"""Detection on streams of part files, replayed offline through the product's own functions."""
