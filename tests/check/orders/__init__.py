"""Customers who order through two gateways, a fleet that serves them, and sleepers. README.md says
how this load fits into the check."""
