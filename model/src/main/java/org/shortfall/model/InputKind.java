package org.shortfall.model;

import static org.shortfall.model.Version.V1;
import static org.shortfall.model.Version.V2;

import java.util.Arrays;
import java.util.Optional;

/** The kinds of {@link Input}. Journals hold the stored names, so one never changes and is never used again. */
public enum InputKind {
    ACCOUNT("Account", Account.class, V1, Role.ADMIN),
    ACCOUNT_CHANGE("account-change", AccountChange.class, Version.V2, Role.ADMIN),
    ALIAS("alias", Alias.class, Version.V2, Role.ADMIN),
    CASH_MOVEMENT("CashMovement", CashMovement.class, V1, Role.FILLS),
    CLOSE_SOURCE("CloseSource", CloseSource.class, V1, Role.FILLS),
    DISMISSAL("Dismissal", Dismissal.class, V2, Role.ADMIN),
    CUT_OFF("CutOff", CutOff.class, V2, Role.ADMIN),
    DELIVERY("delivery", Delivery.class, Version.V2, Role.FILLS),
    DIVIDEND("dividend", Dividend.class, Version.V2, Role.ADMIN),
    EXECUTION("Execution", Execution.class, V1, Role.FILLS),
    EXECUTION_ALIAS("execution-alias", ExecutionAlias.class, Version.V3, Role.FILLS),
    EXECUTION_BUST("ExecutionBust", ExecutionBust.class, V1, Role.FILLS),
    EXECUTION_CORRECTION("ExecutionCorrection", ExecutionCorrection.class, V1, Role.FILLS),
    EXPIRY("Expiry", Expiry.class, V1, Role.ADMIN),
    FILL("Fill", Fill.class, V1, Role.FILLS),
    FILL_BUST("FillBust", FillBust.class, V1, Role.FILLS),
    FILL_CORRECTION("FillCorrection", FillCorrection.class, V1, Role.FILLS),
    GAP_DISMISSAL("gap-dismissal", GapDismissal.class, Version.V3, Role.ADMIN),
    INSTRUMENT("Instrument", Instrument.class, V1, Role.ADMIN),
    INSTRUMENT_CHANGE("instrument-change", InstrumentChange.class, Version.V2, Role.ADMIN),
    ISSUE_TOKEN("IssueToken", IssueToken.class, V1, Role.ADMIN),
    LOAD_NOTICE("LoadNotice", LoadNotice.class, V2, Role.ADMIN),
    OPENING_POSITION("OpeningPosition", OpeningPosition.class, V1, Role.ADMIN),
    OPTION_ADJUSTMENT("option-adjustment", OptionAdjustment.class, Version.V3, Role.ADMIN),
    PRICE_CONFIRMATION("price-confirmation", PriceConfirmation.class, Version.V2, Role.ADMIN),
    PRICE_OVERRIDE("PriceOverride", PriceOverride.class, V1, Role.ADMIN),
    PRICE_RELEASE("PriceRelease", PriceRelease.class, V1, Role.ADMIN),
    REVOKE_TOKEN("RevokeToken", RevokeToken.class, V1, Role.ADMIN),
    SCENARIOS("Scenarios", Scenarios.class, V1, Role.ADMIN),
    SETTLED_RANGE("SettledRange", SettledRange.class, V1, Role.FILLS),
    SOURCE_GAP("source-gap", SourceGap.class, Version.V3, Role.FILLS),
    SPLIT("Split", Split.class, V1, Role.ADMIN),
    STATED_TERMS("stated-terms", StatedTerms.class, Version.V3, Role.FILLS),
    STATEMENT_ADJUSTMENT("StatementAdjustment", StatementAdjustment.class, V2, Role.ADMIN),
    SYMBOL_CHANGE("symbol-change", SymbolChange.class, Version.V2, Role.ADMIN),
    TERMS_DISMISSAL("TermsDismissal", TermsDismissal.class, V2, Role.ADMIN),
    TICK("Tick", Tick.class, V1, Role.PRICES),
    UNBOOKED_REPORT("UnbookedReport", UnbookedReport.class, V2, Role.FILLS);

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
        return switch (input) {
            case Account _ -> ACCOUNT;
            case AccountChange _ -> ACCOUNT_CHANGE;
            case Alias _ -> ALIAS;
            case CashMovement _ -> CASH_MOVEMENT;
            case CloseSource _ -> CLOSE_SOURCE;
            case Dismissal _ -> DISMISSAL;
            case CutOff _ -> CUT_OFF;
            case Delivery _ -> DELIVERY;
            case Dividend _ -> DIVIDEND;
            case Execution _ -> EXECUTION;
            case ExecutionAlias _ -> EXECUTION_ALIAS;
            case ExecutionBust _ -> EXECUTION_BUST;
            case ExecutionCorrection _ -> EXECUTION_CORRECTION;
            case Expiry _ -> EXPIRY;
            case Fill _ -> FILL;
            case FillBust _ -> FILL_BUST;
            case FillCorrection _ -> FILL_CORRECTION;
            case GapDismissal _ -> GAP_DISMISSAL;
            case Instrument _ -> INSTRUMENT;
            case InstrumentChange _ -> INSTRUMENT_CHANGE;
            case IssueToken _ -> ISSUE_TOKEN;
            case LoadNotice _ -> LOAD_NOTICE;
            case OpeningPosition _ -> OPENING_POSITION;
            case OptionAdjustment _ -> OPTION_ADJUSTMENT;
            case PriceConfirmation _ -> PRICE_CONFIRMATION;
            case PriceOverride _ -> PRICE_OVERRIDE;
            case PriceRelease _ -> PRICE_RELEASE;
            case RevokeToken _ -> REVOKE_TOKEN;
            case Scenarios _ -> SCENARIOS;
            case SettledRange _ -> SETTLED_RANGE;
            case SourceGap _ -> SOURCE_GAP;
            case Split _ -> SPLIT;
            case StatedTerms _ -> STATED_TERMS;
            case StatementAdjustment _ -> STATEMENT_ADJUSTMENT;
            case SymbolChange _ -> SYMBOL_CHANGE;
            case TermsDismissal _ -> TERMS_DISMISSAL;
            case Tick _ -> TICK;
            case UnbookedReport _ -> UNBOOKED_REPORT;
        };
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
