package org.shortfall.model;

import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** All of the FIX sessions in a node's configuration. The node journals them in its own shard, where they replace the last such list. */
public record SessionDeclarations(List<Declaration> sessions) implements Input.ForEveryShard {
    /**
     * What the shards need to know of one session.
     *
     * @param session the name under which its {@link SessionProgress} is reported
     * @param copy the sessions of one source and copy together carry all of that source's reports
     * @param hours see {@link SessionHours}. Null if they are not stated, and then the session is always due
     * @param accounts those that may trade on it, or empty if any may. A name that ends in {@code *} is a prefix
     * @param spreads {@link #SUMMARIES} or {@link #BOTH}, or null if it sends no summaries
     * @param tradesFrom the time from which its counterparty may make reports, or {@link #FIRST_LOGON}. If it is null, that is when the
     *     session is declared, or its first Logon if it keeps no hours
     * @param extendsSource its reports may be booked under {@linkplain #extend extensions} of its source
     * @param legsByKey with {@link #BOTH}, only a fill that has a summary's order can be its leg
     * @param offsets those of the zone that weekly hours name. Before version 8 they were not journaled, and each replica used its own JDK's
     */
    public record Declaration(
            String source,
            String session,
            String copy,
            @Nullable String hours,
            List<String> holidays,
            List<String> accounts,
            @Added(since = Version.V7) @Nullable String spreads,
            @Added(since = Version.V8) @Nullable String tradesFrom,
            @Added(since = Version.V8) boolean extendsSource,
            @Added(since = Version.V8) boolean legsByKey,
            @Added(since = Version.V8) @Nullable ZoneOffsets offsets) {
        /** The counterparty makes no report before its first Logon. */
        public static final String FIRST_LOGON = "first-logon";

        public static final String SUMMARIES = "summaries";
        public static final String BOTH = "both";

        public Declaration {
            Limits.name("source", source);
            Limits.name("session", session);
            Limits.name("copy", copy);
            holidays = List.copyOf(holidays);
            accounts = List.copyOf(accounts);
        }

        public Declaration(
                String source,
                String session,
                String copy,
                @Nullable String hours,
                List<String> holidays,
                List<String> accounts) {
            this(source, session, copy, hours, holidays, accounts, null, null, false, false, null);
        }

        public boolean tradesFromFirstLogon() {
            return tradesFrom == null ? SessionHours.NONE.equals(hours) : tradesFrom.equals(FIRST_LOGON);
        }

        /** The time that a value of {@link #tradesFrom} states, if any. Bad text throws {@link InvalidInputException}. */
        public static OptionalLong parseStart(@Nullable String tradesFrom) {
            try {
                return tradesFrom == null || tradesFrom.equals(FIRST_LOGON)
                        ? OptionalLong.empty()
                        : OptionalLong.of(
                                Times.toNs(OffsetDateTime.parse(tradesFrom).toInstant()));
            } catch (DateTimeException e) {
                throw new InvalidInputException(
                        "trades_from '%s' is neither a time like 2027-03-01T09:30:00-05:00 nor '%s'"
                                .formatted(tradesFrom, FIRST_LOGON));
            }
        }

        public Declaration withOffsets(@Nullable ZoneOffsets other) {
            return new Declaration(
                    source,
                    session,
                    copy,
                    hours,
                    holidays,
                    accounts,
                    spreads,
                    tradesFrom,
                    extendsSource,
                    legsByKey,
                    other);
        }

        /** For the node that declares the session. The ledger never calls it. */
        public Declaration withOffsetsOfThisJdk() {
            return withOffsets(withOffsets(null).parseHours().offsets());
        }

        /** Whether its hours name a time zone whose offsets it does not state. */
        public boolean lacksOffsets() {
            return offsets == null
                    && hours != null
                    && !hours.equals(SessionHours.ALWAYS)
                    && !hours.equals(SessionHours.NONE);
        }

        public SessionHours parseHours() {
            return SessionHours.parse(hours == null ? SessionHours.ALWAYS : hours, holidays, offsets);
        }
    }

    public SessionDeclarations {
        sessions = List.copyOf(sessions);
        for (Declaration session : sessions) {
            var _ = session.parseHours();
            var _ = Declaration.parseStart(session.tradesFrom);
        }
    }

    /** The source of the reports that a hub passes on for one firm, whose ExecIDs are unique only among its own. */
    public static String extend(String source, String firm) {
        return source + "/" + firm;
    }

    public static boolean isExtension(String extended, String source) {
        return extended.startsWith(source) && extended.startsWith("/", source.length());
    }

    /** Without what this version can't journal. */
    public SessionDeclarations asIn(Version version) {
        boolean hasSpreads = version.has(RuleChange.SPREAD_FORMS_ARE_CHECKED);
        return version.has(RuleChange.FIRST_LOGONS_ARE_BREAKS) && version.has(RuleChange.LEGS_ARE_TIED_BY_KEY)
                ? this
                : new SessionDeclarations(sessions.stream()
                        .map(it -> new Declaration(
                                it.source,
                                it.session,
                                it.copy,
                                it.hours,
                                it.holidays,
                                it.accounts,
                                hasSpreads ? it.spreads : null,
                                null,
                                false,
                                false,
                                null))
                        .toList());
    }

    /** The same sessions, with any later offsets that the shard has already, so that a node on an older JDK does not undo an update. */
    public SessionDeclarations withLaterOffsetsOf(SessionDeclarations journaled) {
        return new SessionDeclarations(sessions.stream()
                .map(it -> journaled.sessions.stream()
                        .map(Declaration::offsets)
                        .filter(other -> other != null && it.offsets != null && other.supersede(it.offsets))
                        .findFirst()
                        .map(it::withOffsets)
                        .orElse(it))
                .toList());
    }
}
