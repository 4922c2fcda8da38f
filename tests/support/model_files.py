"""A model file without the bundle around it."""

from exactring.storage.checkpoints.model_file import MODEL_FILE_NAME, encode_model_file


def write_model_file(directory, layout, masters):
    (directory / MODEL_FILE_NAME).write_bytes(b"".join(encode_model_file(layout, masters)))
