//! A worker's part of a diagnosis: it plans the trials, and replays the smallest failure for its page.

use super::trials::FarmTrialExecutor;
use relaysim_campaign::{CampaignError, DiagnosisHandler, DiagnosisId, DiagnosisUpdate, format_error};
use relaysim_debug::{
    CausalityOptions, DebugError, FailureCapture, Recommendation, ShrinkOptions, TraceSource, capture_failure,
    explain_failure, measure_causality, shrink_failure,
};
use relaysim_farm::FarmClient;
use relaysim_format::{Bundle, Capture};
use relaysim_report::{DiagnosisState, Explanation, FailureRate, Findings, PacketCapture, TimeWindow, get_host_name};
use relaysim_runner::{Executable, format_failure_key};
use std::io;
use std::num::NonZeroU32;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

/// The searches end by themselves, but their trials can wait for the workers of a whole night.
const SEARCH_TIMEOUT: Duration = Duration::from_hours(12);
/// The least time between two reports of a smaller failure.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

/// Must be called within a tokio runtime.
pub fn create_diagnosis_handler(client: FarmClient) -> DiagnosisHandler {
    let runtime = Handle::current();
    Arc::new(move |id, executable, cancellation| {
        let client = client.clone().with_diagnosis_scope(id);
        let executor = FarmTrialExecutor::new(client.clone(), runtime.clone(), cancellation.clone(), NonZeroU32::MIN);
        let job = Job { id, client, executable, executor, runtime: &runtime, cancellation };
        job.diagnose_failure().map_err(|error| CampaignError::Unavailable(error.to_string()))
    })
}

struct Job<'a> {
    id: DiagnosisId,
    client: FarmClient,
    executable: &'a Executable,
    executor: FarmTrialExecutor,
    runtime: &'a Handle,
    cancellation: &'a CancellationToken,
}

impl Job<'_> {
    /// Continues from the findings of earlier attempts. An error ends only this attempt.
    fn diagnose_failure(&self) -> Result<(), DebugError> {
        let diagnosis = self.send_request(self.client.read_diagnosis(self.id))?;
        if diagnosis.state == DiagnosisState::Complete {
            return Ok(());
        }
        let key = diagnosis.findings.as_ref().map_or(&diagnosis.original_key, |findings| &findings.bundle_key);
        let bytes = self.send_request(self.client.load_bundle(key))?;
        let mut bundle = Bundle::decode(&bytes).map_err(|error| DebugError::Farm(format!("{key}: {error}")))?;
        let mut findings = diagnosis.findings.clone().unwrap_or_else(|| Findings {
            bundle_key: key.clone(),
            schedule: bundle.summary.schedule.clone(),
            ..Findings::default()
        });
        let mut notes = Vec::new();
        if findings.failure_rate.is_none()
            && let Some(result) = note_error(self.shrink_failure(&bundle), "The schedule is not shrunk", &mut notes)?
        {
            (bundle, findings) = result;
            self.save_findings(&findings, None, false)?;
        }
        let mut explanation = note_error(self.explain_failure(&bundle), "There is no explanation", &mut notes)?;
        if let Some((explanation, capture)) = &mut explanation {
            let causality = self.measure_causality(&bundle, explanation, capture);
            explanation.causality = note_error(causality, "There is no decisive window", &mut notes)?;
            let window = explanation.causality.as_ref().and_then(|causality| causality.decisive_window.as_ref());
            findings.decisive_window =
                window.map(|window| TimeWindow { start_ns: window.start_ns, end_ns: window.end_ns });
            match note_error(self.save_capture(&bundle, explanation), "There is no capture", &mut notes)? {
                Some(None) => notes.push("There is no capture: even its last part is too large".into()),
                capture => findings.capture = capture.flatten(),
            }
        }
        findings.notes.extend(notes);
        self.save_findings(&findings, explanation.map(|(explanation, _)| explanation), true)
    }

    fn shrink_failure(&self, original: &Bundle) -> Result<(Bundle, Findings), DebugError> {
        let options = ShrinkOptions {
            seeds_per_candidate: NonZeroU32::new(8).expect("8 is not 0"),
            weakens_faults: true,
            timeout: SEARCH_TIMEOUT,
        };
        let last_report_time = Mutex::new(Instant::now());
        let save_progress = |bundle: &Bundle| {
            let mut time = last_report_time.lock().expect("no holder of the lock panics");
            if time.elapsed() >= PROGRESS_INTERVAL {
                self.save_findings(&self.save_bundle(bundle)?, None, false)?;
                *time = Instant::now();
            }
            Ok(())
        };
        let result = shrink_failure(self.executable, &self.executor, original, options, &save_progress)?;
        let convert_rate = |rate: relaysim_debug::FailureRate| FailureRate {
            failure_count: rate.failure_count,
            seed_count: rate.seed_count,
        };
        let mut findings = self.save_bundle(&result.bundle)?;
        findings.failure_rate = Some(convert_rate(result.failure_rate));
        if let Some(Recommendation::Larger(schedule, rate)) =
            relaysim_debug::recommend_schedule(&self.executor, original, &result)?.recommendation
        {
            findings.larger_schedule = Some((schedule, convert_rate(rate)));
        }
        if result.is_timed_out {
            let timeout = humantime::format_duration(SEARCH_TIMEOUT);
            findings.notes.push(format!("The search for a smaller schedule ended at its timeout of {timeout}"));
        }
        Ok((result.bundle, findings))
    }

    /// Also returns the log settings with which the run is unchanged.
    fn explain_failure(&self, bundle: &Bundle) -> Result<(Explanation, Capture), DebugError> {
        let source = TraceSource::Replay(self.executable.clone());
        let explain_with = |capture: Capture| {
            Ok((
                explain_failure(&source, bundle, None, Explanation::DEFAULT_STEP_COUNT, capture.clone(), None)?,
                capture,
            ))
        };
        match explain_with(Capture { log_filter: "info".parse().expect("info is a level"), ..Capture::default() }) {
            // The arguments of a log statement can change the run.
            Err(DebugError::Mismatch(_)) => explain_with(Capture::default()),
            result => result,
        }
    }

    fn measure_causality(
        &self,
        bundle: &Bundle,
        explanation: &Explanation,
        capture: &Capture,
    ) -> Result<relaysim_report::Causality, DebugError> {
        let options = CausalityOptions {
            timeout: Some(SEARCH_TIMEOUT),
            branch_count: NonZeroU32::new(16).expect("16 is not 0"),
            max_window_ns: 5_000_000_000,
            needs_counterexample: false,
            path_hosts: &explanation.hosts,
            capture: capture.clone(),
            log_pattern: None,
        };
        Ok(measure_causality(self.executable, &self.executor, bundle, &options, |_| {})?.0)
    }

    fn save_capture(&self, bundle: &Bundle, explanation: &Explanation) -> Result<Option<PacketCapture>, DebugError> {
        let capture = capture_failure(&TraceSource::Replay(self.executable.clone()), bundle, explanation)?;
        let Some(FailureCapture { bytes, window, hosts }) = capture else { return Ok(None) };
        let hosts = hosts.iter().map(|&host| get_host_name(&bundle.summary.names, host).to_owned()).collect();
        Ok(Some(PacketCapture { key: self.send_request(self.client.save_capture(self.id, bytes))?, window, hosts }))
    }

    /// Returns the findings that consist of `bundle`, once that is durable.
    fn save_bundle(&self, bundle: &Bundle) -> Result<Findings, DebugError> {
        let bytes = bundle.encode().map_err(|error| DebugError::Output(io::Error::other(error)))?;
        let bundle_key = format_failure_key(&self.id.format_prefix(), &bundle.spec.test, bundle.spec.seed, &bytes);
        self.send_request(self.client.save_bundle(&bundle_key, bytes.into(), None))?;
        Ok(Findings { bundle_key, schedule: bundle.summary.schedule.clone(), ..Findings::default() })
    }

    fn save_findings(
        &self,
        findings: &Findings,
        explanation: Option<Explanation>,
        is_complete: bool,
    ) -> Result<(), DebugError> {
        let update = DiagnosisUpdate { findings: findings.clone(), explanation, is_complete };
        self.send_request(self.client.update_diagnosis(self.id, &update))
    }

    /// Sends nothing after a cancellation, which interrupts the replays and so can have falsified their results.
    fn send_request<T>(&self, request: impl Future<Output = Result<T, CampaignError>>) -> Result<T, DebugError> {
        let result = self.runtime.block_on(self.cancellation.run_until_cancelled(request));
        let result = result.ok_or_else(|| DebugError::Farm("the lease of the diagnosis has ended".into()))?;
        result.map_err(|error| DebugError::Farm(format_error(&error)))
    }
}

/// Turns an error that another attempt would have too into one of `notes`, which starts with its `consequence`.
fn note_error<T>(
    result: Result<T, DebugError>,
    consequence: &str,
    notes: &mut Vec<String>,
) -> Result<Option<T>, DebugError> {
    match result {
        Err(DebugError::Attempt(_) | DebugError::Farm(_) | DebugError::Output(_) | DebugError::TemporaryFile(_))
        | Ok(_) => result.map(Some),
        Err(error) => {
            notes.push(format!("{consequence}: {error}"));
            Ok(None)
        }
    }
}
