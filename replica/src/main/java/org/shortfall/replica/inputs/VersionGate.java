package org.shortfall.replica.inputs;

import org.jspecify.annotations.Nullable;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Version;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.Carried;
import org.shortfall.protocol.ClosedReports;
import org.shortfall.protocol.Notice;
import org.shortfall.protocol.Postings;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.TokenUse;
import org.shortfall.protocol.Translated;
import org.shortfall.protocol.service.Failure;

/** During a rolling upgrade, keeps out of the journal what a replica of the previous release could not read. */
public final class VersionGate {
    private VersionGate() {}

    /**
     * The body without the fields that the active version neither has nor needs. A new shard is about
     * to activate its first, so its inputs keep their fields and wait.
     */
    public static Body fitted(Body body, Version active) {
        if ((body instanceof Translated translated ? translated.postings() : body) instanceof Postings postings) {
            postings.executions().fitTo(active);
        }
        if (active == Version.CURRENT || !active.has(Version.OLDEST_PEER) || !(body instanceof Records records)) {
            return body;
        }
        return records.asIn(active);
    }

    /** Null if the body may be journaled. The caller can send a refused one again once the upgrade has ended. */
    public static @Nullable Failure refusalOf(Body body, Version active) {
        if (active == Version.CURRENT) {
            return null;
        }
        Version needed = switch (body) {
            case Carried carried -> carried.version();
            case Notice _ -> RuleChange.FIRM_WIDE_INPUTS_NEED_NOTICE.since();
            case ClosedReports _ -> RuleChange.REPORTS_WITH_NO_ACCOUNT_OPEN_A_GAP.since();
            case TokenUse _ -> RuleChange.MISSED_REVOCATIONS_OPEN_GAPS.since();
            case Records records -> records.neededVersion();
            default -> active;
        };
        return active.has(needed) || Version.OLDEST_PEER.has(needed)
                ? null
                : Failure.unavailable("this input needs version " + needed.number()
                        + " of the rules, which takes effect once every node has it");
    }
}
