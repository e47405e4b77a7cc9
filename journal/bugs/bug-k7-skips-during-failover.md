# Healthy phones skipped segments during a failover

- **Found by:** The promise check.
- **Symptom:** `low-battery:short` skipped after all heads had lost the tower.
- **Cause:** Stripes went to the silent heads until their leases expired, and a lost head's manifests were never resent.
- **Fix:** `DeputySupply` gives deputies slots and stripes while all holders are silent; the holders keep their leases, because they may only be stalled. `Striper` resends untransmitted records.
- **Result:** In 36 runs of 100 phones in which three heads failed, and usually a replacement too, no healthy phone skipped, and failover took at most 861 ms. Two runs had key-only segments.
- **Test:** `ReplacementSupplyTest`; `low-battery:short` in the slice.
- **Cost:** A second slot while a lone head's link stalls. Not measured alone; see [the combined cost](../relaying-costs.md).
