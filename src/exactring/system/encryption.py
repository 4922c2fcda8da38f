"""AES in counter mode, for objects that may outlast the command that stored them."""

_BLOCK_BYTES = 16


def apply_cipher(key: bytes, content: bytes, nonce: bytes = b"", offset: int = 0) -> bytes:
    """Encrypt or decrypt content, which starts at offset of the message with key and nonce."""
    from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

    block_index, skipped_bytes = divmod(offset, _BLOCK_BYTES)
    counter = (int.from_bytes(nonce) + block_index).to_bytes(_BLOCK_BYTES)
    encryptor = Cipher(algorithms.AES(key), modes.CTR(counter)).encryptor()
    encryptor.update(bytes(skipped_bytes))
    return encryptor.update(content)
