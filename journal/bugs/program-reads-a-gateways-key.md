# A program read the private key of a gateway that was added later

**How it showed.** A gateway with a certificate was added to a running site. Any program could read its key, until the nodes restarted.

**Found by.** A tester of release 0.4.0.

**Cause.** A node hides all private paths at its start, but after an edit of `site.toml` only the secrets of databases.

**Fix.** Gateways' keys are among those secrets, and a gateway also hides its own key before it serves. Pinned storage servers follow the same links.

**Test.** `test_a_gateways_private_key_is_hidden_once_site_toml_names_it`.

**Cost.** None.
