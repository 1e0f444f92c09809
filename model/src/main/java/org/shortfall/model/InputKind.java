package org.shortfall.model;

import static org.shortfall.model.Version.V1;
import static org.shortfall.model.Version.V2;
import static org.shortfall.model.Version.V3;
import static org.shortfall.model.Version.V4;
import static org.shortfall.model.Version.V5;
import static org.shortfall.model.Version.V6;
import static org.shortfall.model.Version.V8;

import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;

/** The kinds of {@link Input}. Journals hold the stored names, so one never changes and is never used again. */
public enum InputKind {
    ACCOUNT("Account", Account.class, V1, Role.ADMIN),
    ACCOUNT_CHANGE("account-change", AccountChange.class, V2, Role.ADMIN),
    ACTION_DATE("action-date", ActionDate.class, V8, Role.ADMIN),
    ALIAS("alias", Alias.class, V2, Role.ADMIN),
    BOOKING("booking", Booking.class, V4, Role.ADMIN),
    CASH_MOVEMENT("CashMovement", CashMovement.class, V1, Role.FILLS),
    CLOSE_SOURCE("CloseSource", CloseSource.class, V1, Role.FILLS),
    DISMISSAL("Dismissal", Dismissal.class, V2, Role.ADMIN),
    CORRECTION_SENT("correction-sent", CorrectionSent.class, V5, Role.ADMIN),
    CUT_OFF("CutOff", CutOff.class, V2, Role.ADMIN),
    DELIVERY("delivery", Delivery.class, V2, Role.FILLS),
    DISPUTED_ACTION("disputed-action", DisputedAction.class, V5, Role.ADMIN),
    DIVIDEND("dividend", Dividend.class, V2, Role.ADMIN),
    EXECUTION("Execution", Execution.class, V1, Role.FILLS),
    EXECUTION_ALIAS("execution-alias", ExecutionAlias.class, V3, Role.FILLS),
    EXECUTION_BUST("ExecutionBust", ExecutionBust.class, V1, Role.FILLS),
    EXECUTION_CORRECTION("ExecutionCorrection", ExecutionCorrection.class, V1, Role.FILLS),
    EXPIRY("Expiry", Expiry.class, V1, Role.ADMIN),
    FILL("Fill", Fill.class, V1, Role.FILLS),
    FILL_BUST("FillBust", FillBust.class, V1, Role.FILLS),
    FILL_CORRECTION("FillCorrection", FillCorrection.class, V1, Role.FILLS),
    FILL_TRACE("fill-trace", FillTrace.class, V5, Role.ADMIN),
    GAP_DISMISSAL("gap-dismissal", GapDismissal.class, V3, Role.ADMIN),
    INSTRUMENT("Instrument", Instrument.class, V1, Role.ADMIN),
    INSTRUMENT_CHANGE("instrument-change", InstrumentChange.class, V2, Role.ADMIN),
    ISSUE_TOKEN("IssueToken", IssueToken.class, V1, Role.ADMIN),
    LOAD_NOTICE("LoadNotice", LoadNotice.class, V2, Role.ADMIN),
    OPENING_POSITION("OpeningPosition", OpeningPosition.class, V1, Role.ADMIN),
    OPTION_ADJUSTMENT("option-adjustment", OptionAdjustment.class, V3, Role.ADMIN),
    ORDER_FILL("order-fill", OrderFill.class, V4, Role.FILLS),
    PRICE_CONFIRMATION("price-confirmation", PriceConfirmation.class, V2, Role.ADMIN),
    PRICE_OVERRIDE("PriceOverride", PriceOverride.class, V1, Role.ADMIN),
    PRICE_RELEASE("PriceRelease", PriceRelease.class, V1, Role.ADMIN),
    REPORT_DETAILS("report-details", ReportDetails.class, V5, Role.FILLS),
    REVOKE_TOKEN("RevokeToken", RevokeToken.class, V1, Role.ADMIN),
    SCENARIOS("Scenarios", Scenarios.class, V1, Role.ADMIN),
    SCHEDULE("schedule", Schedule.class, V6, Role.ADMIN),
    SESSION_DECLARATIONS("session-declarations", SessionDeclarations.class, V6, Role.ADMIN),
    SESSION_PROGRESS("session-progress", SessionProgress.class, V5, Role.ADMIN),
    SESSION_REPORT("session-report", SessionReport.class, V4, Role.ADMIN),
    SETTLED_RANGE("SettledRange", SettledRange.class, V1, Role.FILLS),
    SOURCE_GAP("source-gap", SourceGap.class, V3, Role.FILLS),
    SPAN_PART("span-part", SpanPart.class, V6, Role.ADMIN),
    STRAY_AMENDMENT("stray-amendment", StrayAmendment.class, V5, Role.ADMIN),
    SPLIT("Split", Split.class, V1, Role.ADMIN),
    STATED_TERMS("stated-terms", StatedTerms.class, V3, Role.FILLS),
    STATEMENT_ADJUSTMENT("StatementAdjustment", StatementAdjustment.class, V2, Role.ADMIN),
    SUPERSEDED_DEFINITION("superseded-definition", SupersededDefinition.class, V8, Role.ADMIN),
    SYMBOL_CHANGE("symbol-change", SymbolChange.class, V2, Role.ADMIN),
    TERMS_DISMISSAL("TermsDismissal", TermsDismissal.class, V2, Role.ADMIN),
    TERMS_DOUBT("terms-doubt", TermsDoubt.class, V5, Role.ADMIN),
    TICK("Tick", Tick.class, V1, Role.PRICES),
    UNBOOKED_AMENDMENT("unbooked-amendment", UnbookedAmendment.class, V5, Role.FILLS),
    UNBOOKED_REPORT("UnbookedReport", UnbookedReport.class, V2, Role.FILLS),
    UNKNOWN_TIME("unknown-time", UnknownTime.class, V3, Role.FILLS);

    private static final Map<Class<?>, InputKind> BY_TYPE =
            Arrays.stream(values()).collect(Collectors.toUnmodifiableMap(InputKind::type, kind -> kind));

    private final String storedName;
    private final Class<? extends Input> type;
    private final Version since;
    private final Role role;

    InputKind(String storedName, Class<? extends Input> type, Version since, Role role) {
        this.storedName = storedName;
        this.type = type;
        this.since = since;
        this.role = role;
    }

    public static InputKind of(Input input) {
        return Objects.requireNonNull(BY_TYPE.get(input.getClass()));
    }

    /** Empty for a kind of a later release. */
    public static Optional<InputKind> storedAs(String name) {
        return Arrays.stream(values())
                .filter(kind -> kind.storedName.equals(name))
                .findFirst();
    }

    public String storedName() {
        return storedName;
    }

    public Class<? extends Input> type() {
        return type;
    }

    /** The first version whose journals may hold it. */
    public Version since() {
        return since;
    }

    /** The role that may send it. The admin role may send any. */
    public Role role() {
        return role;
    }
}
