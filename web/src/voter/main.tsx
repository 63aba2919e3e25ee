import { renderPage } from "../ui/layout.tsx";
import { VoterApp } from "./app.tsx";

// A personal link that opens in a tab that already shows this page changes only the fragment.
addEventListener("hashchange", () => {
  location.reload();
});

renderPage("vote", <VoterApp />);
