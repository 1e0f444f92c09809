package org.shortfall.cluster;

import static java.util.Objects.requireNonNullElse;

import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Limits;
import org.shortfall.model.SessionDeclarations;
import org.shortfall.model.SessionHours;

/**
 * A FIX drop copy. Every node accepts it on its FIX port, unless the cluster dials the counterparty.
 *
 * @param source part of each fill's identity. Sessions that carry copies of the same fills must share it
 * @param senderCompId the counterparty's
 * @param targetCompId the cluster's
 * @param account for reports without tag 1
 * @param instrumentTag the tag that names the instrument, if not Symbol
 * @param bookTag the tag that names the book, if any
 * @param timeZone in which TransactTime gives the trade date of a report without tag 75, if not UTC
 * @param dictionary has no effect, as reports are read without one. Older configurations may have it
 * @param priceScale what the counterparty's prices are multiplied by, if not 1
 * @param priceScales the same by symbol, in preference to {@code priceScale}
 * @param copy which copy of the source's reports it belongs to, if the counterparty sends several. The sessions of one
 *     copy together carry every report
 * @param resends whether the counterparty resends reports when asked. If that is not stated, it must prove it each time
 * @param hours when the counterparty must be logged on, as {@link SessionHours} reads it. If that is not stated, always
 * @param accounts the only accounts that trade on it, if that is known. A name that ends in {@code *} is a prefix
 * @param spreads the form in which it reports a multileg trade: {@code legs}, {@code summaries} or {@code both}
 * @param spreadTag with {@code both}, the tag whose value a summary shares with its legs, if not OrderID; or {@link #TIED_BY_TIME}
 * @param monthlyOptions whether an option that is named by a month alone is that month's standard expiry
 * @param sourceTag the tag whose value {@linkplain SessionDeclarations#extend extends the source}, if the session carries several firms'
 *     ExecIDs. Zero states that its ExecIDs are unique whoever the reports are sent for
 * @param tradesFrom see {@link SessionDeclarations.Declaration}
 * @param testSession whether it accepts a Logon that says that the connection is a test
 * @param dial how to reach a counterparty that waits to be called
 */
public record FixSession(
        String source,
        String fixVersion,
        String senderCompId,
        String targetCompId,
        @Nullable String account,
        @Nullable Integer instrumentTag,
        @Nullable Integer bookTag,
        @Nullable String timeZone,
        @Nullable String dictionary,
        @Nullable BigDecimal priceScale,
        @Nullable Map<String, BigDecimal> priceScales,
        @Nullable String copy,
        @Nullable Boolean resends,
        @Nullable String hours,
        @Nullable List<String> holidays,
        @Nullable List<String> accounts,
        @Nullable String spreads,
        @Nullable Integer spreadTag,
        @Nullable Boolean monthlyOptions,
        @Nullable Integer sourceTag,
        @Nullable String tradesFrom,
        @Nullable Boolean testSession,
        @Nullable FixDial dial) {
    public static final String DEFAULT_VERSION = "4.4";
    public static final String DEFAULT_TARGET = "SHORTFALL";
    public static final String DEFAULT_COPY = "main";

    /** The {@code spread_tag} of a venue whose legs share nothing with their summary but TransactTime. */
    public static final int TIED_BY_TIME = 60;

    private static final int ORDER_ID = 37;

    /** Every shard journals the lists. */
    private static final int MOST_LISTED = 10_000;

    /** The values of {@code spreads}. */
    public enum SpreadForm {
        LEGS,
        SUMMARIES,
        BOTH
    }

    public FixSession {
        Checks.require(source != null, "a FIX session has no source");
        String label = "FIX session " + Limits.name("a FIX session's source", source);
        fixVersion = requireNonNullElse(fixVersion, DEFAULT_VERSION);
        targetCompId = requireNonNullElse(targetCompId, DEFAULT_TARGET);
        Checks.require(
                Set.of("4.2", "4.4").contains(fixVersion), label + " has version " + fixVersion + ", not 4.2 or 4.4");
        checkCompId(label + "'s sender_comp_id", senderCompId);
        checkCompId(label + "'s target_comp_id", targetCompId);
        if (account != null) {
            Limits.name(label + "'s account", account);
        }
        Checks.require(instrumentTag == null || instrumentTag > 0, label + "'s instrument_tag is not a tag");
        Checks.require(bookTag == null || bookTag > 0, label + "'s book_tag is not a tag");
        Checks.require(
                timeZone == null || ZoneId.getAvailableZoneIds().contains(timeZone),
                label + "'s time_zone '" + timeZone + "' is not a zone such as America/New_York");
        Checks.require(priceScale == null || priceScale.signum() > 0, label + "'s price_scale is not positive");
        Checks.require(
                priceScales == null || priceScales.values().stream().allMatch(scale -> scale.signum() > 0),
                label + "'s price_scales are not all positive");
        if (copy != null) {
            Limits.name(label + "'s copy", copy);
        }
        checkHours(label, hours, requireNonNullElse(holidays, List.of()), tradesFrom);
        Checks.require(sourceTag == null || sourceTag >= 0, label + "'s source_tag is not a tag");
        if (accounts != null) {
            Limits.whole("the number of " + label + "'s accounts", accounts.size(), 1, MOST_LISTED);
            accounts.forEach(name -> Limits.name("each of " + label + "'s accounts", name));
        }
        Checks.require(
                spreads == null || Set.of("legs", "summaries", "both").contains(spreads),
                label + " has spreads '" + spreads + "', not legs, summaries or both");
        Checks.require(spreadTag == null || spreadTag > 0, label + "'s spread_tag is not a tag");
        Checks.require(spreadTag == null || "both".equals(spreads), label + "'s spread_tag needs spreads = \"both\"");
    }

    private static void checkHours(
            String label, @Nullable String hours, List<String> holidays, @Nullable String tradesFrom) {
        Limits.whole("the number of " + label + "'s holidays", holidays.size(), 0, MOST_LISTED);
        try {
            var _ = SessionHours.parse(requireNonNullElse(hours, SessionHours.ALWAYS), holidays);
            var _ = SessionDeclarations.Declaration.parseStart(tradesFrom);
        } catch (InvalidInputException e) {
            throw new InvalidInputException(label + "'s " + e.getMessage());
        }
    }

    /** Empty if the session does not state it. */
    public Optional<SpreadForm> spreadForm() {
        return Optional.ofNullable(spreads).map(form -> SpreadForm.valueOf(form.toUpperCase(Locale.ROOT)));
    }

    /** The tag whose value replaces the OrderID in a report that has it, or null if there is none. */
    public @Nullable Integer spreadKeyTag() {
        return spreadTag == null || spreadTag == TIED_BY_TIME || spreadTag == ORDER_ID ? null : spreadTag;
    }

    public boolean hasMonthlyOptions() {
        return Boolean.TRUE.equals(monthlyOptions);
    }

    public boolean extendsSource() {
        return sourceTag != null && sourceTag != 0;
    }

    public boolean isTestSession() {
        return Boolean.TRUE.equals(testSession);
    }

    public boolean isKnownToResend() {
        return Boolean.TRUE.equals(resends);
    }

    public String copyName() {
        return requireNonNullElse(copy, DEFAULT_COPY);
    }

    /** The shards know the session by this name, and an operator types it to dismiss its gap. */
    public String name() {
        String name = senderCompId + (targetCompId.equals(DEFAULT_TARGET) ? "" : ":" + targetCompId);
        return name.substring(0, Math.min(name.length(), Limits.MAX_NAME_LENGTH));
    }

    /** Whether the other session is part of another copy of the same reports. */
    public boolean isCopiedBy(FixSession other) {
        return source.equals(other.source) && !copyName().equals(other.copyName());
    }

    public SessionDeclarations.Declaration declaration() {
        return new SessionDeclarations.Declaration(
                        source,
                        name(),
                        copyName(),
                        hours,
                        requireNonNullElse(holidays, List.of()),
                        requireNonNullElse(accounts, List.of()),
                        switch (spreadForm().orElse(SpreadForm.LEGS)) {
                            case LEGS -> null;
                            case SUMMARIES -> SessionDeclarations.Declaration.SUMMARIES;
                            case BOTH -> SessionDeclarations.Declaration.BOTH;
                        },
                        tradesFrom,
                        extendsSource(),
                        "both".equals(spreads) && !Objects.equals(spreadTag, TIED_BY_TIME),
                        null)
                .withOffsetsOfThisJdk();
    }

    /** The only copy, from a counterparty that resends reports and keeps no schedule. */
    public FixSession(
            String source,
            String fixVersion,
            String senderCompId,
            String targetCompId,
            @Nullable String account,
            @Nullable Integer instrumentTag,
            @Nullable Integer bookTag,
            @Nullable String timeZone,
            @Nullable String dictionary,
            @Nullable BigDecimal priceScale,
            @Nullable Map<String, BigDecimal> priceScales,
            @Nullable FixDial dial) {
        this(
                source,
                fixVersion,
                senderCompId,
                targetCompId,
                account,
                instrumentTag,
                bookTag,
                timeZone,
                dictionary,
                priceScale,
                priceScales,
                null,
                true,
                SessionHours.NONE,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                dial);
    }

    /** The same, for a session that is accepted, with prices that need no scaling. */
    public FixSession(
            String source,
            String fixVersion,
            String senderCompId,
            String targetCompId,
            @Nullable String account,
            @Nullable Integer instrumentTag,
            @Nullable Integer bookTag,
            @Nullable String timeZone,
            @Nullable String dictionary) {
        this(
                source,
                fixVersion,
                senderCompId,
                targetCompId,
                account,
                instrumentTag,
                bookTag,
                timeZone,
                dictionary,
                null,
                null,
                null);
    }

    public FixSession withDial(@Nullable FixDial newDial) {
        return with(copy, resends, hours, holidays, accounts, spreads, spreadTag, monthlyOptions, newDial);
    }

    public FixSession withDelivery(
            @Nullable String newCopy,
            @Nullable Boolean newResends,
            @Nullable String newHours,
            @Nullable List<String> newHolidays,
            @Nullable List<String> newAccounts) {
        return with(newCopy, newResends, newHours, newHolidays, newAccounts, spreads, spreadTag, monthlyOptions, dial);
    }

    public FixSession withSpreadTag(@Nullable Integer newSpreadTag) {
        return with(copy, resends, hours, holidays, accounts, spreads, newSpreadTag, monthlyOptions, dial);
    }

    public FixSession withReports(@Nullable String newSpreads, @Nullable Boolean newMonthlyOptions) {
        return with(copy, resends, hours, holidays, accounts, newSpreads, spreadTag, newMonthlyOptions, dial);
    }

    /** With what an operator states about the counterparty, beyond how it delivers and words its reports. */
    public FixSession withCounterparty(
            @Nullable Integer newSourceTag, @Nullable String newTradesFrom, @Nullable Boolean newTestSession) {
        return with(source, newSourceTag, newTradesFrom, newTestSession);
    }

    /** The session as it applies to the reports that have this value in its {@link #sourceTag}. */
    public FixSession forSender(String value) {
        return with(SessionDeclarations.extend(source, value), sourceTag, tradesFrom, testSession);
    }

    private FixSession with(
            String newSource,
            @Nullable Integer newSourceTag,
            @Nullable String newTradesFrom,
            @Nullable Boolean newTestSession) {
        return new FixSession(
                newSource,
                fixVersion,
                senderCompId,
                targetCompId,
                account,
                instrumentTag,
                bookTag,
                timeZone,
                dictionary,
                priceScale,
                priceScales,
                copy,
                resends,
                hours,
                holidays,
                accounts,
                spreads,
                spreadTag,
                monthlyOptions,
                newSourceTag,
                newTradesFrom,
                newTestSession,
                dial);
    }

    private FixSession with(
            @Nullable String newCopy,
            @Nullable Boolean newResends,
            @Nullable String newHours,
            @Nullable List<String> newHolidays,
            @Nullable List<String> newAccounts,
            @Nullable String newSpreads,
            @Nullable Integer newSpreadTag,
            @Nullable Boolean newMonthlyOptions,
            @Nullable FixDial newDial) {
        return new FixSession(
                source,
                fixVersion,
                senderCompId,
                targetCompId,
                account,
                instrumentTag,
                bookTag,
                timeZone,
                dictionary,
                priceScale,
                priceScales,
                newCopy,
                newResends,
                newHours,
                newHolidays,
                newAccounts,
                newSpreads,
                newSpreadTag,
                newMonthlyOptions,
                sourceTag,
                tradesFrom,
                testSession,
                newDial);
    }

    public static FixSession of(String source, String fixVersion, String senderCompId) {
        return new FixSession(source, fixVersion, senderCompId, DEFAULT_TARGET, null, null, null, null, null);
    }

    /** One session would book a spread's summary, and another its legs. */
    private static void requireOneSpreadForm(List<FixSession> sessions) {
        Map<String, Boolean> booksSummaries = new HashMap<>();
        for (FixSession session : sessions) {
            boolean own = session.spreadForm().equals(Optional.of(SpreadForm.SUMMARIES));
            Checks.require(
                    booksSummaries.computeIfAbsent(session.source, _ -> own) == own,
                    "either every FIX session of source " + session.source
                            + " or none must say spreads = \"summaries\":"
                            + " say \"both\" if one carries the legs and another the summaries");
        }
    }

    static void requireDistinct(List<FixSession> sessions) {
        requireOneSpreadForm(sessions);
        Set<String> seen = new HashSet<>();
        for (FixSession session : sessions) {
            String label = "the FIX session from " + session.senderCompId + " to " + session.targetCompId;
            Checks.require(
                    seen.add(label),
                    label + " is listed twice. A second copy needs another sender_comp_id or target_comp_id");
            for (FixSession other : sessions) {
                Checks.require(
                        !session.source.equals(other.source) || Objects.equals(session.spreadTag, other.spreadTag),
                        "every FIX session of source " + session.source + " must have the same spread_tag");
                Checks.require(
                        !session.isCopiedBy(other) || session.extendsSource() == other.extendsSource(),
                        "either every copy of FIX source %s or none must name a source_tag, or each trade would be booked twice"
                                .formatted(session.source));
                Checks.require(
                        !session.isCopiedBy(other)
                                || session.accountsOfCopy(sessions).equals(other.accountsOfCopy(sessions)),
                        "copies %s and %s of FIX source %s list different accounts, but each copy must carry every report. Sessions that carry different trades belong to one copy"
                                .formatted(session.copyName(), other.copyName(), session.source));
            }
        }
    }

    private Set<String> accountsOfCopy(List<FixSession> sessions) {
        return sessions.stream()
                .filter(each -> each.source.equals(source) && !isCopiedBy(each))
                .flatMap(each -> requireNonNullElse(each.accounts, List.of("*")).stream())
                .collect(Collectors.toSet());
    }

    void requireDialersAmong(List<NodeConfig> nodes) {
        for (String name : dial == null ? List.<String>of() : dial.nodes()) {
            Checks.require(
                    nodes.stream().anyMatch(node -> node.name().equals(name)),
                    "FIX session " + source + " is dialled by " + name + ", which is not a node");
        }
    }

    /** A CompID also names the session's files. */
    private static void checkCompId(String what, @Nullable String compId) {
        Checks.require(
                compId != null && compId.matches("[A-Za-z0-9._-]{1,64}"),
                what + " must be 1 to 64 letters, digits, dots, hyphens or underscores");
    }
}
