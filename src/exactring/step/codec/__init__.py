"""Lossless encodings and checksums of the arrays that workers exchange."""
