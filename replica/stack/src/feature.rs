//! The table of features: each rule that a format brought, by name.
//!
//! Code asks for a feature, and never compares formats, so that it says why it branches. The newest
//! format takes new features until it is released. See `docs/formats.md`.

use crate::Format;

macro_rules! features {
    ($($format:ident { $($(#[$doc:meta])+ $feature:ident,)* })+) => {
        /// A rule that holds from some format on.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Feature {
            $($($(#[$doc])+ $feature,)*)+
        }

        impl Feature {
            /// The first format that has it.
            pub const fn since(self) -> Format {
                match self {
                    $($(Self::$feature => Format::$format,)*)+
                }
            }
        }
    };
}

features! {
    Second {
        /// A large deletion of kv has a timer of its own, and ends although new keys keep coming.
        KvDeletionIsOwnJob,
        /// The namespace refuses writes below ZooKeeper's node of quotas.
        NamespaceRefusesQuotas,
        /// The deletion of a TTL node lowers its creator's count of them.
        TtlNodesAreCounted,
        /// A few entries of expiry outlive their rows, to break up runs of tombstones.
        ExpiryLeavesEntries,
        /// Fencing locks go with their dataset, and full disks take no new one.
        FencingLocksAreBounded,
        /// A session keeps a digest of each command, and of its sender.
        SessionsKeepDigests,
        /// Sessions keep few answers on full disks, and rewrite their most wasteful rows first.
        SessionsAreBounded,
        /// Each part of a long command has its own allowance of work.
        PartsHaveAllowances,
    }
    Third {
        /// Background work takes its steps as jobs, and not by timers.
        Jobs,
        /// Each database's timers have a turn at each tick.
        TimersTakeTurns,
        /// An empty container stays for a time that depends on its zxid.
        ContainerGraceVaries,
        /// Each new row of a store ends with a checksum.
        RowChecksums,
        /// Each segment of a log draws a salt.
        Salts,
    }
    Fourth {
        /// Each import into kv stamps its values from `Totals::records_imported` on, so no two share a row.
        ImportsHaveOwnRows,
        /// No lease or session expires while an import opens, and all begin anew at its end.
        ImportSuspendsExpiry,
        /// A published import's `highest_token` includes the source's last token.
        ImportKeepsLastToken,
        /// An import into the namespace takes its zxids out of those that a restore or a recovery leapt over.
        ImportFillsLeaps,
        /// A lease's end is one revision, and a row hides the keys that are still to be recorded.
        LeaseEndsAtOnce,
        /// A large deletion numbers its changes from 2^30, which tells watchers to sort them.
        LargeDeletionsAreUnsorted,
        /// A step of a lease's or a session's end lists at most 1 MiB of keys.
        EndingStepsAreBounded,
        /// The namespace keeps its latest deletions and replaced ACLs.
        NamespaceKeepsEndings,
        /// On full disks, a table with a feed refuses deletes.
        FeedNeedsRoom,
    }
    Fifth {
        /// kv's compaction frees the values that the compacted revision replaced, if they are many or large.
        CompactionFreesValues,
        /// An entry gives the latest that the time could be, too. TTLs count from that, and are cut back later.
        TimeHasTwoBounds,
        /// On full disks, each table's rows expire at 128 KB of keys a second.
        ExpiryIsPaced,
    }
    Sixth {
        /// kv's sweep waits for 3 s after a large deletion that a compaction has overtaken.
        SweepWaitsForDeletion,
        /// On full disks, the tables of a shard share one pace of expiry.
        TablesShareExpiryPace,
        /// An imported session belongs to the client that first resumes it.
        SessionsHaveAdopters,
        /// A long multi moves a parent's data to a row of its own, if that has over 64 bytes.
        ParentDataIsSetApart,
        /// A table's large rows have reverse entries in its indexes.
        IndexesHaveReverseEntries,
        /// Full disks take 64 KiB of new fencing locks.
        FullDisksTakeLocks,
    }
    Seventh {
        /// A row names the latest end of its TTL, and has an entry of expiry at each bound.
        RowsNameLatestEnd,
        /// A change log's slots keep the clocks' uncertainty.
        ChangeLogKeepsUncertainty,
        /// A write to the namespace is deferred if it would meet nodes of a session that has ended.
        EndingSessionsDeferWrites,
        /// A write that is rejected for want of disk is refused, so its session keeps no answer.
        NoRoomKeepsNoAnswer,
    }
    Eighth {
        /// Backups are restored to points. Entries are stamped while one is taken, and each fork leaves a row.
        RestorePoints,
        /// No shard gets replicas by the cluster's size, a large cluster dedicates nodes to the MetaStore
        /// and to instances, and a new dataset begins on few shards.
        FiveReplicas,
        /// Most entries have no poll of the clocks. Later ones date them, and a log that is ahead has one lead.
        LifetimesAreDated,
        /// A relay passes its nodes' operations on to the MetaStore, and says why it cannot.
        OperationsByRelay,
        /// In a large cluster, whoever seals a log sends the new chain straight to its servers.
        ChainsGoToServers,
        /// In a large cluster, a follower that misses its leader has the others ping that at once.
        FollowersShareSuspicions,
        /// A node asks each log server about all of its logs' tails in one message.
        SharedReadRounds,
        /// A new cluster's etcd stores take their IDs from its random ID, and not from its name alone.
        ClustersShowTheirIds,
        /// A table's versions begin above those of every earlier table of its name.
        VersionsOutliveDrops,
        /// An instance's revisions or zxids begin above those of every earlier one with its name or port.
        RevisionsOutliveDrops,
        /// A follower that lags tells its leader, which paces writes by the lag that a majority has.
        FollowersReportLag,
        /// A backup's copies of the map say whether the cluster had TLS.
        BackupsNoteTls,
        /// A node asks the only member of the MetaStore whether its cluster may grow.
        GrowthIntent,
        /// Nodes ask each other what their clients use, and the map has quotas.
        Usage,
        /// A node's record has its name and its program's version.
        NodeLabels,
        /// A node can be taken off the map, and its record is then `null`.
        NodeRemoval,
        /// The digest of a whole state is the sum of a hash of each row, so several threads can make it.
        DigestsAreSums,
        /// A snapshot's receiver may ask for the next round while it still reads the last.
        RoundsOverlap,
        /// Only a snapshot's donor and one other replica audit their states for it, unless they differ.
        AuditsByPairs,
        /// An import names the clients that may resume each session.
        ImportNamesSessionOwners,
        /// The namespace records each persistent watch, and the last deletion of its node.
        PersistentWatchesAreRecorded,
        /// A long multi notes a node's new slot among its siblings in a row of its own.
        MovedSlotsAreSetApart,
        /// An emptied container stays for most of a minute.
        ContainersLastAMinute,
        /// The namespace stores only a hash of a new session's password.
        SessionPasswordsAreHashed,
        /// A backup has users' secrets for SASL only under a key that the cluster's secret gives.
        BackupsSealLogins,
        /// A node without a replica ends ZooKeeper's and etcd's protocols itself, and has one stream to a replica.
        Gateways,
        /// A node that starts while the MetaStore is down borrows the tables' routes from other nodes.
        BorrowedRoutes,
        /// On full disks, a lease's keys are deleted in small steps.
        LeaseEndsArePaced,
        /// A write to a table may have conditions on the values of columns.
        ValueConditions,
        /// Commands for several partitions may take effect together, by the transactions layer.
        Transactions,
        /// A table may have indexes that are sharded by value, and kept in its rows' transactions.
        GlobalIndexes,
        /// A dataset's record may have an operation, which keeps it closed, and a table may be loaded meanwhile.
        UnfinishedDatasets,
    }
    Ninth {
        /// A backup notes each gap in the numbers of its restore points, so that any other is a loss.
        /// A layer's review is told of a trial, and may see the transaction's part again when it commits.
        ReviewsFollowCommits,
        /// A node reports whether a stuck command is a committed transaction's, and whether replicas differ with no majority.
        ReportsWarnOfLoss,
        /// Each restore point names the one that was stored before it.
        PointsAreChained,
        /// While a backup runs, an instance's log is closed to writes and saved before it is dropped.
        InstancesCloseBeforeDrops,
        /// A request ID that a table's caller chose is first claimed at one shard.
        RequestIdsAreClaimed,
        /// A transaction's part is tried again, with the others' premises held, before its rejection counts.
        RejectionsAreConfirmed,
        /// A look-up's page names its cluster and its table.
        LookUpPagesAreStamped,
        /// A shard that went back takes no command for a dataset until it has the map's settings or drop.
        LossesAwaitSettings,
        /// A node takes clients' calls from a drained one only if that has confirmed its grants.
        DrainedNodesAreVetted,
        /// A shard's state says when its replicas are next to be compared.
        AuditsAreScheduled,
        /// A replica reports the writes that it has proposed, and a shard's load is their sum.
        LoadByProposers,
        /// A node reports the size of a bare log, and may have its shards refuse data to keep its reserve for another group.
        NodesGuardTheirDisks,
        /// A row whose time ends while a transaction holds it goes in the entry that ends the hold.
        HoldsEndWithExpiries,
    }
}

impl Format {
    pub fn has(self, feature: Feature) -> bool {
        self >= feature.since()
    }
}
