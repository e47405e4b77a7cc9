# A pending request got the next match's video

**Found by** the independent test of the client library. Ten segments that were requested before `match new` arrived with other hashes.

**Cause.** Requests held only names, which each poll resolved again.

**Fix.** A request is bound to its match and to the first stream of its name, and ends with `onSegmentFailed` or `onClipFailed` when either changes. The client library binds it to the directory that its listeners have seen, because the protocol thread may be ahead of them.

**Test.** `RequestBindingTest`, `RunningClientTest` and `LifecycleTest`.

**Cost.** Not measured.
