package org.shortfall.model;

import java.util.List;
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
     */
    public record Declaration(
            String source,
            String session,
            String copy,
            @Nullable String hours,
            List<String> holidays,
            List<String> accounts,
            @Added(since = Version.V7) @Nullable String spreads) {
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
            this(source, session, copy, hours, holidays, accounts, null);
        }

        public SessionHours parseHours() {
            return SessionHours.parse(hours == null ? SessionHours.ALWAYS : hours, holidays);
        }
    }

    public SessionDeclarations {
        sessions = List.copyOf(sessions);
        for (Declaration session : sessions) {
            var _ = session.parseHours();
        }
    }

    /** Without what this version can't journal. */
    public SessionDeclarations asIn(Version version) {
        return version.has(RuleChange.SPREAD_FORMS_ARE_CHECKED)
                ? this
                : new SessionDeclarations(sessions.stream()
                        .map(it -> new Declaration(it.source, it.session, it.copy, it.hours, it.holidays, it.accounts))
                        .toList());
    }
}
