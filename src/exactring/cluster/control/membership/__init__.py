"""The succession of generations: admission, preparation, restoration and planned leaves."""
