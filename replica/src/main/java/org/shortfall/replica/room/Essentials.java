package org.shortfall.replica.room;

import java.util.List;
import org.shortfall.model.Account;
import org.shortfall.model.AccountChange;
import org.shortfall.model.ActionDate;
import org.shortfall.model.Alias;
import org.shortfall.model.CloseSource;
import org.shortfall.model.Dismissal;
import org.shortfall.model.DisputedAction;
import org.shortfall.model.Dividend;
import org.shortfall.model.Expiry;
import org.shortfall.model.GapDismissal;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.InstrumentChange;
import org.shortfall.model.IssueToken;
import org.shortfall.model.OptionAdjustment;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.PriceRelease;
import org.shortfall.model.RevokeToken;
import org.shortfall.model.Scenarios;
import org.shortfall.model.SessionDeclarations;
import org.shortfall.model.SessionProgress;
import org.shortfall.model.SessionReport;
import org.shortfall.model.SettledRange;
import org.shortfall.model.SpanPart;
import org.shortfall.model.Split;
import org.shortfall.model.SymbolChange;
import org.shortfall.model.TermsDismissal;
import org.shortfall.model.TermsDoubt;
import org.shortfall.model.Tick;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.Carried;
import org.shortfall.protocol.NameSpace;
import org.shortfall.protocol.Postings;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.SharedNumbers;
import org.shortfall.protocol.TakenNumbers;
import org.shortfall.protocol.Translated;
import org.shortfall.protocol.service.NameIds;

/**
 * The inputs that a full shard still takes: those that keep its answers right, free room, or control access. Each of
 * them concerns a name that the shard has already, so however many are sent they add little.
 */
final class Essentials {
    private Essentials() {}

    static boolean include(Body body, NameIds known) {
        return switch (body) {
            case Postings _, Translated _ -> false;
            case Records records -> include(records.inputs(), known);
            case Carried carried -> include(carried.inputs(), known);
            // Their sender keeps them, and this shard saves no number meanwhile.
            case SharedNumbers shared -> shared.numbers().length == 0;
            case TakenNumbers _ -> false;
            default -> true;
        };
    }

    static boolean include(List<Input> inputs, NameIds known) {
        return inputs.stream().allMatch(input -> include(input, known));
    }

    private static boolean include(Input input, NameIds known) {
        return switch (input) {
            case Tick _, PriceOverride _, PriceRelease _, PriceConfirmation _, Expiry _ -> true;
            case Dismissal _, TermsDismissal _, GapDismissal _, IssueToken _, RevokeToken _ -> true;
            case SessionDeclarations _, SessionReport _, SessionProgress _ -> true;
            case SpanPart part -> part.abandons();
            case CloseSource close -> has(known, NameSpace.SOURCE, close.source());
            case SettledRange range -> has(known, NameSpace.SOURCE, range.source());
            // These change what is there, or let what waits for them out of suspense.
            case Account account -> has(known, NameSpace.ACCOUNT, account.account());
            case AccountChange change -> has(known, NameSpace.ACCOUNT, change.account());
            case Instrument terms -> has(known, NameSpace.INSTRUMENT, terms.instrument());
            case InstrumentChange change -> has(known, NameSpace.INSTRUMENT, change.instrument());
            case Scenarios scenarios -> has(known, NameSpace.INSTRUMENT, scenarios.instrument());
            // The market's prices follow these whether the shard does or not.
            case Split split -> has(known, NameSpace.INSTRUMENT, split.instrument());
            case OptionAdjustment adjustment -> has(known, NameSpace.INSTRUMENT, adjustment.instrument());
            case Dividend dividend -> has(known, NameSpace.INSTRUMENT, dividend.instrument());
            case DisputedAction dispute -> has(known, NameSpace.INSTRUMENT, dispute.instrument());
            case TermsDoubt doubt -> has(known, NameSpace.INSTRUMENT, doubt.instrument());
            case SymbolChange change -> has(known, NameSpace.INSTRUMENT, change.instrument());
            case ActionDate date -> has(known, NameSpace.INSTRUMENT, date.instrument());
            case Alias alias -> has(known, NameSpace.INSTRUMENT, alias.instrument());
            default -> false;
        };
    }

    /** The exception: these keep a record for each holder. */
    static boolean convertHoldings(Body body) {
        List<Input> inputs = switch (body) {
            case Records records -> records.inputs();
            case Carried carried -> carried.inputs();
            default -> List.of();
        };
        return inputs.stream().anyMatch(input -> input instanceof Split || input instanceof OptionAdjustment);
    }

    private static boolean has(NameIds known, NameSpace space, String name) {
        return known.idOf(space, name) != NameIds.UNKNOWN;
    }
}
