//! `relaysim trace`: regenerates a part of a recorded run.

use crate::diagnostic::print_diagnostic;
use crate::exit::{CommandError, CommandResult, ExitStatus};
use crate::log_selection::LogSelection;
use crate::output_file::check_output_path;
use crate::recorded_run::BundleArguments;
use crate::trace_selection::SelectionArguments;
use anyhow::{Context, Result, anyhow, ensure};
use clap::builder::PossibleValuesParser;
use relaysim_debug::{DebugError, TraceFormat, TraceQuery, TraceTotals, write_trace};
use relaysim_format::{AddressId, EventFilter, EventKind, RunSummary, TaskId};
use relaysim_report::TraceEntry;
use std::fs::File;
use std::io::{self, BufWriter, IsTerminal, Write};
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use strum::VariantNames;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    bundle: BundleArguments,
    #[command(flatten)]
    selection: SelectionArguments,
    /// Only packets from or to this address; can be repeated
    #[arg(long = "address", value_name = "IP[:PORT]", value_parser = parse_endpoint)]
    endpoints: Vec<(IpAddr, Option<u16>)>,
    /// Only packets whose payload contains these bytes, such as a session identifier
    #[arg(long = "payload-contains", value_name = "HEX", value_parser = parse_hex)]
    payload: Option<Box<[u8]>>,
    /// Only this task, such as 812.0, with its timers, packets and log lines; can be repeated
    #[arg(long = "task", value_name = "ID", value_parser = parse_task, value_delimiter = ',')]
    tasks: Vec<TaskId>,
    /// Only entries of these types
    #[arg(long = "type", value_name = "TYPE,...", value_delimiter = ',', ignore_case = true)]
    #[arg(value_parser = PossibleValuesParser::new(EventKind::VARIANTS.iter().chain([&TraceEntry::LOG_TYPE])))]
    types: Vec<String>,
    #[command(flatten)]
    log: LogSelection,
    /// Show payloads in hexadecimal; pcapng always has them
    #[arg(long = "payloads")]
    includes_payloads: bool,
    /// Show only the first N bytes of each payload in text and JSON; implies --payloads
    #[arg(long = "payload-bytes", value_name = "N")]
    max_payload_length: Option<usize>,
    /// Show the name of each event, which is equal for every shard count
    #[arg(long = "names", conflicts_with_all = ["tasks", "endpoints", "payload"])]
    includes_names: bool,
    /// The output format [default: by the extension of --output, or text]
    #[arg(long, ignore_case = true)]
    format: Option<TraceFormat>,
    /// The output file [default: standard output]
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
}

fn parse_endpoint(text: &str) -> Result<(IpAddr, Option<u16>)> {
    let with_port = text.parse().map(|address: SocketAddr| (address.ip(), Some(address.port())));
    let endpoint = with_port.or_else(|_| text.parse().map(|address| (address, None)));
    endpoint.context("expected an IP address with an optional port; --host selects by name")
}

fn parse_hex(text: &str) -> Result<Box<[u8]>> {
    let bytes = hex::decode(text.to_lowercase().trim_start_matches("0x").replace([' ', ':'], ""))?;
    ensure!(!bytes.is_empty(), "expected at least one byte");
    Ok(bytes.into())
}

fn parse_task(text: &str) -> Result<TaskId> {
    let task = text
        .split_once('.')
        .and_then(|(index, generation)| Some(TaskId::new(index.parse().ok()?, generation.parse().ok()?)));
    task.context("expected a task identifier as a trace prints it, such as 812.0")
}

impl Arguments {
    fn get_format(&self) -> TraceFormat {
        let extension = self.output.as_deref().and_then(|path| path.extension()).unwrap_or_default();
        self.format.unwrap_or(match extension.to_ascii_lowercase().to_str() {
            Some("pcapng" | "pcap") => TraceFormat::Pcapng,
            Some("json" | "jsonl") => TraceFormat::Json,
            _ => TraceFormat::Text,
        })
    }

    fn create_query(&self, summary: &RunSummary) -> Result<TraceQuery> {
        let resolve_endpoint = |&(address, port): &(IpAddr, _)| {
            let index = summary.names.addresses.iter().position(|known| *known == address.to_canonical());
            Ok((
                AddressId(index.with_context(|| format!("--address {address} does not occur in the run"))? as u32),
                port,
            ))
        };
        Ok(TraceQuery {
            format: self.get_format(),
            times_ns: self.selection.resolve_times(summary.end_time_ns)?,
            filter: EventFilter {
                hosts: self.selection.hosts.resolve_hosts(&summary.names)?,
                tasks: self.tasks.clone(),
                endpoints: self.endpoints.iter().map(resolve_endpoint).collect::<Result<_>>()?,
                payload: self.payload.clone().unwrap_or_default().into(),
                ..EventFilter::default()
            },
            types: self.types.iter().map(|name| name.to_lowercase()).collect(),
            includes_names: self.includes_names,
            log_pattern: self.log.pattern.clone(),
            max_payload_length: self.max_payload_length.or(self.includes_payloads.then_some(usize::MAX)),
        })
    }

    fn open_output(&self) -> Result<Box<dyn Write>> {
        match &self.output {
            Some(path) => {
                check_output_path(path)?;
                Ok(Box::new(File::create(path).with_context(|| format!("cannot create {}", path.display()))?))
            }
            None if self.get_format() == TraceFormat::Pcapng && io::stdout().is_terminal() => {
                Err(anyhow!("pcapng is a binary format; pass --output FILE, or pipe it to `tshark -r -`"))
            }
            None => Ok(Box::new(io::stdout().lock())),
        }
    }
}

fn report_omissions(TraceTotals { entry_count, unknown_packet_count, omits_tls_secrets }: TraceTotals) {
    if entry_count == 0 {
        print_diagnostic!("note: no entry matches the selection");
    }
    if unknown_packet_count > 0 {
        print_diagnostic!(
            "warning: {unknown_packet_count} entries lack their packet, which was sent too long before them, and pcapng \
             omits them; start the window earlier, or select fewer packets"
        );
    }
    if omits_tls_secrets {
        print_diagnostic!(
            "note: Wireshark cannot decrypt this TLS or QUIC traffic, because the test calls use_fast_crypto"
        );
    }
}

pub fn execute_command(arguments: Arguments) -> CommandResult {
    let run = arguments.bundle.load_replayable_run()?;
    let query = arguments.create_query(&run.bundle.summary).map_err(CommandError::from_usage)?;
    let source = run.open_trace_source(arguments.log.is_enabled())?;
    let mut output = BufWriter::with_capacity(1 << 16, arguments.open_output().map_err(CommandError::from_usage)?);
    match write_trace(&source, &run.bundle, &query, arguments.log.to_capture(), &mut output) {
        Ok(totals) => report_omissions(totals),
        // A reader such as `head` has all that it needs.
        Err(DebugError::Output(error)) if error.kind() == io::ErrorKind::BrokenPipe => {}
        Err(error) => return Err(arguments.log.convert_error(error)),
    }
    Ok(ExitStatus::Success)
}
