package org.shortfall.ledger;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.Consumer;
import org.shortfall.ledger.core.Question;
import org.shortfall.ledger.core.Verdicts;
import org.shortfall.model.Outcome;
import org.shortfall.model.Tag;
import org.shortfall.protocol.service.AccountRefs;

/**
 * What one body did.
 *
 * @param tag covers every input of the body, and the original of every repeat
 * @param outcomes one for each input; none if the body could not be read, and then reason 0 says why
 * @param reasons why an input was refused, or a duplicate could not be compared, by its index
 * @param answers empty unless asked for; then one for each input, null where it names no known account. Their tags may
 *     also cover fills that were committed along with the body
 * @param number a stamp or a carried batch's number, as the kind of body says
 * @param questions by index, the inputs whose outcomes are not final until an {@link Inquiry} has ended
 * @param heldDeliveries what the node must journal as {@link org.shortfall.protocol.HeldDeliveries} before it replies
 */
public record Applied(
        Tag tag,
        List<Outcome> outcomes,
        Map<Integer, String> reasons,
        Valuations answers,
        long number,
        SortedMap<Integer, Question> questions,
        List<Long> heldDeliveries) {
    static Applied of(Verdicts verdicts, Tag tag, Valuations answers) {
        verdicts.conclude();
        return new Applied(
                tag,
                verdicts.outcomes(),
                verdicts.reasons(),
                answers,
                verdicts.number(),
                verdicts.questions(),
                verdicts.heldDeliveries());
    }

    /** This receipt at the tag of a body that followed it up. Any answers are taken again, so that they show that too. */
    public void moveTo(Tag later, List<Long> nowHeld, Ledger ledger, Consumer<Applied> done) {
        ledger.read(
                new AccountRefs(answers.accounts(), List.of()),
                later.position(),
                again -> done.accept(new Applied(later, outcomes, reasons, again, number, questions, nowHeld)));
    }
}
