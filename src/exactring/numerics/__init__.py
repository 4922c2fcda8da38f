"""All that defines a hash: model, optimizer, sample stream and hash trees. No I/O."""
