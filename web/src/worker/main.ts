import "../polyfills.ts";
import { expose } from "comlink";
import { VoterSession } from "./session.ts";

expose(VoterSession);
