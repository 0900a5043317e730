"""Tuning generators whose mechanisms differ from the product's generator and from each other."""
