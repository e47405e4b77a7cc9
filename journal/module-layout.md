# Packages for the phone and the edge

`phone` held 45 classes and `edge` 33, and all of them reached everything through `PhoneContext` or
`EdgeContext`. A constructor did not show what a class used, and no part could change alone.

## Method

A script replaced each use of a context by the collaborator that it stood for (`LocalTimer`,
`Locality`, `FrameSender`, `DutyBudget`, `Downlink` and the existing services), and gave each
constructor exactly those that the class or its parts use. `Cluster` became `HeadLeases` and
`ClusterScheduler`; `HeadRole` became the lease and `HeadRelay`. Only members that another package
uses became public. `LivePlayout` was split when the timeline replaced its publication bounds.

`history.jsonl` is byte-identical to that of 6b7445c for head-churn, pollution, shadowed-members and
rejoin (24 s each), goal-rush with 200 phones, and the arena with 2,400 phones (18 s).

## Options

- **`Phone` and `Edge` in the root packages**, beside `PhoneListener` and `EdgeHost`: a cycle, because the
  parts use those interfaces and the root uses the parts. The interfaces are in the client's manual, so
  they stayed, and the two state machines moved to `node`.
- **One immutable bundle of services** instead of long constructors: shorter, but it is the context
  again under another name.
