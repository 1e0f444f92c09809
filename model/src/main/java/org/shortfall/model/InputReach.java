package org.shortfall.model;

import java.util.List;

/** Whose answers an input can change. A token may send an input only if its {@link Scope} covers all of them. */
sealed interface InputReach {
    /** One account, by identities of these sources. */
    record OneAccount(String account, List<String> sources) implements InputReach {
        OneAccount(Input.ForAccount input, String... sources) {
            this(input.account(), List.of(sources));
        }
    }

    /** Any account that may have trades of the source. */
    record WholeSource(String source) implements InputReach {}

    /** All who depend on the instrument's price. */
    record Price(String instrument) implements InputReach {}

    /** The firm's own word, which no scope covers. */
    record Firm() implements InputReach {}

    /** There is no default, so a new kind of input does not compile until it is listed. */
    static InputReach of(Input input) {
        return switch (input) {
            case Amendment it ->
                new OneAccount(it, it.id().source(), it.target().source());
            case Trade it -> new OneAccount(it, it.id().source());
            case OrderFill it -> of(it.execution());
            case ExecutionAlias it -> new OneAccount(it, it.id().source());
            case StatedTerms it -> new OneAccount(it, it.id().source());
            case ReportDetails it -> new OneAccount(it, it.id().source());
            case CashMovement it -> new OneAccount(it, it.source());
            case Delivery it -> new OneAccount(it, it.source());
            case UnbookedReport it -> new OneAccount(it, it.source());
            case UnbookedAmendment it -> of(it.report());
            case UnknownTime it -> new OneAccount(it);
            case CloseSource it -> new WholeSource(it.source());
            case SettledRange it -> new WholeSource(it.source());
            case SourceGap it -> new WholeSource(it.source());
            case Tick it -> new Price(it.instrument());
            case Account _,
                    AccountChange _,
                    ActionDate _,
                    Alias _,
                    Booking _,
                    CorrectionSent _,
                    CutOff _,
                    Dismissal _,
                    DisputedAction _,
                    Dividend _,
                    Expiry _,
                    FillTrace _,
                    GapDismissal _,
                    Instrument _,
                    InstrumentChange _,
                    IssueToken _,
                    LoadNotice _,
                    OpeningPosition _,
                    OptionAdjustment _,
                    PriceConfirmation _,
                    PriceOverride _,
                    PriceRelease _,
                    RevokeToken _,
                    Scenarios _,
                    Schedule _,
                    SessionDeclarations _,
                    SessionProgress _,
                    SessionReport _,
                    SpanPart _,
                    Split _,
                    StatementAdjustment _,
                    StrayAmendment _,
                    SupersededDefinition _,
                    SymbolChange _,
                    TermsDismissal _,
                    TermsDoubt _ -> new Firm();
        };
    }
}
