import type { Paper } from "../client/api-types.ts";
import { translate } from "../ui/translation.ts";

interface PaperCardProps {
  paper: Paper | null | undefined;
  /** The number of ballots in the result, if there is one. */
  totalCount: number | undefined;
}

/** Says how the paper ballots are in the result, like `ruvera.page.paper_text`. */
export function PaperCard({ paper, totalCount }: PaperCardProps) {
  if (!paper) return null;
  return (
    <section class="card full-width">
      <h2>{translate("paper.title")}</h2>
      <p>{listSentences(paper, totalCount).join(" ")}</p>
    </section>
  );
}

function listSentences({ status, voter_count, ballot_count }: Paper, totalCount?: number) {
  if (status === "waived") return [translate("paper.waived", { count: voter_count })];
  if (status === "too_few") return [translate("paper.too_few", { count: ballot_count })];
  if (totalCount === undefined) return [translate("paper.awaited", { count: voter_count })];
  const counts = { online: totalCount - ballot_count, paper: ballot_count, voters: voter_count };
  const sentences = [translate("paper.parts", counts), translate("paper.unverified")];
  return status === "encrypted" ? [...sentences, translate("paper.encrypted")] : sentences;
}
