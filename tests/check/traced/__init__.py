"""The load whose programs trace each step. A trace bypasses the output gate, so the record also has
what a crash undid, what a replay repeated, and the checkpoint from which each life began."""
