# Status

Each open target, and its latest figure.
