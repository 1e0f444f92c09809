// Reads the node's server-sent events. The browser's EventSource can't send an Authorization header.

/** Yields the events that each piece of the body completes, as {id, event, data}. A piece may complete none. */
export async function* eventBatches(body) {
  const reader = body.pipeThrough(new TextDecoderStream()).getReader();
  let unfinishedLine = "";
  let fields = {};
  for (let piece = await reader.read(); !piece.done; piece = await reader.read()) {
    const lines = piece.value.split("\n");
    lines[0] = unfinishedLine + lines[0];
    unfinishedLine = lines.pop();
    const events = [];
    for (const line of lines) {
      if (line === "") {
        events.push({ ...fields, data: JSON.parse(fields.data) });
        fields = {};
      } else {
        const colon = line.indexOf(": ");
        fields[line.slice(0, colon)] = line.slice(colon + 2);
      }
    }
    yield events;
  }
}
