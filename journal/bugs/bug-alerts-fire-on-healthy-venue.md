# Alerts fired on a healthy venue

- **Found by:** The review of a869f147.
- **Symptom:** A camera that had ended raised a critical alert until the match ended. So did a replica that caught up on old drops.
- **Cause:** One rule took every stream that was neither live nor stopped for silent. The other applied `rate` to a total that each replica rebuilds from the log.
- **Fix:** The rules test two new gauges, with the conditions that `status` uses.
- **Test:** `scripts/alerts-test.yml`.
