# Four fleet commands reported what they had not done

**Found by** a tester of the operator's tools. The relatives were found by reading.

| how it showed | cause | fix |
| --- | --- | --- |
| On a new machine, `restore` and then `up --data DIR` started the node on an empty disk, and left the backup's facts on the other | Only `up` remembers where the data is, so `restore` wrote to the default place | The first `up` moves a store from there. It refuses if the two places have different ones |
| `move-node` put both twins of a shard on one host. So did `move-shard` | Only a depot's nodes were checked | Both refuse. If no tally node replies, `move-node` goes by the founding placement |
| `add-depot` reported success for the name of a written-off site, and ignored its `--hosts` | The catalog took it for a repeat | The call gets 409. `add-depot`, `add-tally` and `add-spare` refuse a known name with other hosts |
| Once the founding admin token was revoked, every such command failed, and blamed the nodes | They read only `tokens.json` | They try the environment's token first, and say if no token is taken |

**Tests.** `FleetCommandsIT`, and `BackupIT.whatIsRestoredOnANewMachineFollowsItsFirstUpToAnotherDisk`.

**Cost.** A restored store is copied once more. A tally node cannot move to its twin's host, even if no other machine is left.

**Limits.** Two voters may still share a host, as `configure` allows. The catalog knows no hosts, so a node that stands in for a silent twin may be on the other twin's host.

**Tried by a tester.** The script that showed the four faults now passes, and the documented uses of `add-*`, `move-node`, `move-shard`, `rebalance` and `remove-node` went through, also with an analyst's, a depot's or an unknown token in the environment. `up --data` was interrupted at seven points, and a whole store was always left. But if it was killed between its two renames, the next `up` refused until one of two equal stores was moved aside, and a later kill left `restore-under-way` in the old place.
Now it finishes the move if the two stores are equal byte for byte, which costs a reading of both, and it deletes what was left. The test is `BackupIT.anUpThatWasKilledLateInTheMoveOfAStoreRunsAgain`.

**Tried by a tester.** With that change, `up --data` was interrupted at the same seven points. Each time the next `up` finished the move, with an equal store and nothing left behind, and a node that started on one of them served all 5,000 facts.
