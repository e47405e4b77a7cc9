# Leads about ingest that are no bugs

| Lead | Finding |
|---|---|
| An approved feed's stream began 1.5 s before the approval. | Approval publishes the feed from the next segment that leaves its transcoder, and the uplink and transcoder take seconds. Nothing is visible before the approval. The HTTP API's page now says so. |
| A replay called "OLD at 0:00" keeps that title after its camera is renamed. | That is the replay's own default title, fixed when it is cut. `clip rename` changes it. |
