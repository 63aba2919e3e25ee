"""Export and offline verification of the election record."""
